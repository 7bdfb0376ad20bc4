# overload/paused-reader-is-cut-off-early

**Found by.** An independent check.

**Showed.** A client that paused for 150 s in a result was cut off, though clients.md allows five minutes.

**Cause.** A write to its socket could wait only two.

**Fix.** It may wait five.

**Test.** `a_client_may_stop_reading_for_five_minutes` in `tallyfold-postgres`.

**Cost.** Such a client keeps its place longer.
