# tools/load-cut-copy-unnoticed

**Showed.** A copy that ends inside the first row of a loaded file was still saved as a row if it came through a pipe, if the cut was in an exponent or a zone's offset, if it took off only zeros, or if that file was itself one row without a line break.

**Cause.** The [check](load-copy-cut-in-first-row.md) left out pipes and such files, compared the values as they are printed, and demanded that one of them differs.

**Fix.** It asks whether any spelling of the saved value could begin as the new row ends. For a number that is so if more digits or an exponent can reach it, and for a time if it is within two days and has no whole offset. Equal rows are refused too.
Pipes are compared, and so are files of one unended row that was longer.
No loader can tell a cut row from a whole one if the row that it was cut from was never loaded.

**Test.** `load::again::a_cut_copy_is_known_however_its_last_value_is_spelled_and_also_in_a_pipe`, end to end, which tries every cut of six rows.

**Cost.** More inputs that consist of one row without a line break need that line break, `--as` or `--another`. Such a pipe costs a fetch for each loaded file.
