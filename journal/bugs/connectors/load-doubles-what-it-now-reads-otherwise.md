# connectors/load-doubles-what-it-now-reads-otherwise

**Showed.** An independent check of the tools' fixes rotated a file whose times the new `load` reads otherwise than the old. Its rows were saved again.

**Cause.** A file with a known first row passed for another if its digest differed, and a digest is of the values.

**Fix.** If the same text does not give the saved first row, the file is refused as in doubt.

**Test.** The case, and `load::altered::a_copy_that_is_read_otherwise_is_not_taken_for_a_new_file` in `end_to_end`.

**Cost.** One fetch for each loaded file with the same first row. A copy is still missed if only later rows are read otherwise, or its first batch has no row left.
