# store/erasure-waits-for-lost-batch

**Showed.** A deleted row stayed in a shard's log for as long as an unrelated batch of its partition was lost.

**Cause.** An erasure flushed only stretches in which no batch was lacking, and rewrote the log only at its end.

**Fix.** A pass that a lacking batch holds up trims the other copies where they lie, and has the log rewritten. It starts over for each later erasure. It still does not end, since the lacking batch may return with removed rows.

**Test.** `erasure::rows_leave_the_disk_although_a_batch_of_their_very_snapshot_is_lacking`, in the store's suite.

**Cost.** The log is rewritten at the start of each pass too. A damaged file that has the last remains of the lacking batch is not rewritten, so removed rows in that one file stay until the batch is repaired or given up.
