# tools/load-copy-after-truncate

**Showed.** A file that begins with `1250` was loaded, and the table truncated. A copy that ended at `12` was then saved as a row, and a whole copy under another name brought all rows back. A copy cut to `7,` was saved too once the first batch had expired, since it has no time.

**Cause.** A file of which no batch counted was left out of all comparisons.

**Fix.** Such a file is compared like any other, since a removed batch keeps its digest. A file of one row without its line break is refused if any first batch that it may have been cut from is removed, expired or not yet saved.

**Test.** `load::again::no_copy_brings_back_the_rows_that_a_truncate_has_removed` and `half_of_a_row_that_has_expired_is_neither_saved_nor_kept`, end to end.

**Cost.** After a `TRUNCATE`, a renamed file needs `--as` as the file itself does. In such a table, and in one whose loaded batches expire, a file of one row needs its line break, `--as` or `--another`.

**Attack.** A daily job that truncates a table and loads a file of a new name now needs `--as` whenever that file begins with an earlier one's first batch, or has its first row and is shorter. This is kept: such a file cannot be told from a rotated log, whose rows must not come back. Files that differ within the first batch, and are no shorter, load as before.
