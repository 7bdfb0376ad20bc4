# retention/unread-expired-rows-outlast-an-erasure

**Showed.** An independent check of the fixes to erasure suspected it. A cursor had sorted a meter's rows, which then expired. The meter was deleted, and after `done` the cursor still had them.

**Cause.** A gateway ended only the results that met a gap, and a trim of expired rows leaves none.

**Fix.** A round with a trim also waits for, and then ends, the results whose rows have expired since their snapshot. The last page of a result, which is only in memory, can still be read, as after any erasure.

**Test.** The case, and `an_erasure_ends_a_cursor_whose_rows_had_expired` in `end_to_end`.
