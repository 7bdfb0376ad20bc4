# tools/load-whole-line-replaced

**Showed.** A file grows by the whole line `2`, and is loaded. Another file of that name has `25` there. Its load replaces the row, where it should be refused as changed.

**Cause.** The table did not remember whether a line had lacked its line break. So any batch of one row was replaced, if it matched some beginning of the present line.

**Fix.** A batch without rows marks a line as open, and has its length. Only a marked line is replaced, and only while no later row of the file is saved.

**Test.** `load::again::a_line_that_was_whole_is_never_replaced`, end to end.

**Cost.** One more batch, which never expires, for each load that ends in a new line without its line break. Only one beginning of the line is now tried, so any line may grow, and not only one of up to 64 KiB.
