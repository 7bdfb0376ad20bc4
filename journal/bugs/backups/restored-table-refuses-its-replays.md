# backups/restored-table-refuses-its-replays

**Found by** an independent check of [the bound on former declarations](../edits/migrations-swell-a-refused-batch.md), which had caused it. No release has it.

**Showed.** A table gained a column, got a batch, had a column widened, and was restored. The batch's replay then got a 409 or a 400. With random migrations that met 326 of 779 replays.

**Cause.** Former defaults were paired only with the eras whose width allows their stamp. A restore adds all filled columns first, so every era has the full width.

**Fix.** A table that was restored so tries all its former defaults, as 0.6 did. They are still made one at a time, so that costs time and no memory.

**Test.** The case.
