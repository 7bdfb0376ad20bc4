# overload/open-cursor-keeps-erased-rows

**Found by.** An independent check of overload.

**Showed.** An erasure was done while the spilled sort of a paused cursor still had the erased row, in the gateway's folder.

**Cause.** No erasure knew of unread results.

**Fix.** A result names its snapshot and the regions that it has read. A gateway does not report a round as erased while such a result meets it, and ends that result with `expired` after a sixth of `erase_within_ms`.

**Test.** `postgres::holdings::an_erasure_ends_only_the_cursors_that_may_have_its_rows` in `end_to_end`.

**Cost.** Such an erasure takes that much longer.
