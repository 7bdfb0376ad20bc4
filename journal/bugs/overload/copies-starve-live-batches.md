# overload/copies-starve-live-batches

**Found by.** An independent check of overload.

**Showed.** Beside 64 bulk `COPY`s, every batch of a producer got a 429 at that gateway.

**Cause.** Staged batches wait in line for the intake's budget, and a producer's batch is refused whenever anybody waits.

**Fix.** Staged batches share half of that budget. One that waits for this half holds up nobody else.

**Test.** `batches_that_wait_leave_space_for_those_that_cannot` in `tallyfold-ingest`.

**Cost.** Half as many staged batches are copied at once.
