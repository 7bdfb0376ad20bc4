# retention/late-batch-of-an-sql-producer-is-refused

**Showed.** An independent check of [floors](../../floors.md) found it. After a retention had grown, the first batch of the producer `sql-server-export` got a 410 for being as old as an expired one. That of `server-export` was taken (P9, D6, D30).

**Cause.** Any producer that begins with `sql-` passes for a statement's. Its seqs are not noted, and it is always refused below the floor. The limits in guarantees.md do not say so.

**Fix.** Only the exact form of a statement's producer passes for one.

**Test.** The case, and `rows_keep_their_first_origin_whatever_its_name` in `model`.
