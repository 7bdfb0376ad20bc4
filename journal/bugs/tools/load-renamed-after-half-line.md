# tools/load-renamed-after-half-line

**Showed.** A file is loaded while its first row is half written, and again when it is whole. Once it is rotated, all of it counts twice. Found by an independent check of the fix for tools/load-renamed-file.

**Cause.** Its identity is that of the half row, and `Saved::namesakes` tried only the whole first row of the new file.

**Fix.** Every beginning of the first row is tried against the files whose first batch is one row. On a match the file is refused, unless `--as` names it or the row has since grown into another.

**Test.** `load::again::a_file_that_began_as_half_a_line_is_known_under_another_name`, end to end.

**Cost.** A new file needs `--as` if its first row begins with all of a loaded file of one row without a line break. Each file whose first batch is one row costs a hash for each byte of a new first row.
