# tools/load-half-line-after-restore

**Showed.** After a `DELETE` and a restore, half a line was saved among other rows, and stayed a wrong value for good.

**Cause.** The end of such a restored batch is found only after its rows have been read. All that followed it became one batch, with the open line in it.

**Fix.** The open line is cut off there too.

**Test.** `load::again::half_a_line_is_replaced_after_a_restore_too`, end to end.

**Cost.** None.
