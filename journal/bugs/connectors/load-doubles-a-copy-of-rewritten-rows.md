# connectors/load-doubles-a-copy-of-rewritten-rows

**Showed.** An independent check of SQL writers loaded a file, rewrote its rows, and loaded it under a rotated name. Every row was saved twice. After an `UPDATE` of the times, or a new column with a default, that took a new `--zone`. After a column with decimal commas had become `TEXT`, it took no flag.

**Cause.** `is_read_otherwise` says no if the first batch has no row left. [The earlier fix](load-doubles-what-it-now-reads-otherwise.md) names that gap, but a rewrite empties the batch while its rows still count.

**Fix.** An altered batch can now be fetched, and so compared. An emptied one leaves a file with its first row in doubt if SQL has written to the table since. After only a `DELETE`, a corrected file is still taken.

**Test.** The case, and `a_copy_of_rewritten_rows_is_not_taken_for_a_new_file`.
