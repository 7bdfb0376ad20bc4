# overload/burst-of-corrections-shuts-readers-out

**Found by** an independent check of [the fix for overloads](overload-outlasts-its-load.md).

**Showed.** Four producers corrected 24 million rows within 1.5 s. Queries of that table then failed for 102 s.

**Cause.** Backpressure went by the age of the backlog, and not by its size.

**Fix.** A shard [limits its unresolved rows](large-correction-starves-live-batches.md). Rows that wait long for their commit, as those of one large transaction do, still arrive all at once.

**Test.** The case, and `a_flood_is_stopped_by_its_rows_before_the_lag_shows_it`.
