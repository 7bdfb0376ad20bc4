# tools/load-other-file-replaces-row

**Showed.** A file whose only row, `1`, has no line break is loaded. Another file of that name begins with `15`. Its load replaces the first row, and exits with 0. Found by an independent check of the fix for tools/load-half-line.

**Cause.** A first row that begins with all of an unended one was taken to have grown from it. The two files then have no row in common, so only the name spoke for that.

**Fix.** Such a file is refused, unless `--as` says which file it is. A later line is still replaced without asking, since there the name and every earlier row are the same.

**Test.** `load::again::another_file_of_the_same_name_replaces_no_row`, end to end. Two earlier tests and the case load-renamed-after-half-line let a first row grow, and now say `--as` for that.

**Cost.** A file that was loaded in the middle of its first row needs `--as` once. Until then the table has the half row, and every load of the file fails.
