# pairs/erasure-bars-an-empty-table

**Showed.** In history seed 810005, two looks back at a table that was still empty got a 410. That run did not repeat, but a `TRUNCATE` gives the same refusal every time.

**Cause.** The gap of a truncation begins at the first snapshot of all. So does that of a `DELETE` whose rows no replica has looked into in time, which is likely at that run's load of 150. Which gap met those two queries is not known.

**Fix.** No gap bars a snapshot at which the table has no batch. If its batches have expired or been lost since, those checks still refuse.

**Test.** The case, and `an_empty_table_is_looked_back_at_past_a_truncation` in the node's `queries`.
