# backups/lost-successor-cannot-be-sent-again

**Showed.** An independent check of the fixes lost a partition after a rewriting `ALTER TABLE` without a key. A batch that was sent again was a duplicate, and did not count. Another was named as lost, though it counted.

**Cause.** [Successors](../../rewriting-batch-by-batch.md) were placed like any statement's batches, so a batch's identity and its rows could be lost apart.

**Fix.** A successor goes to the partition of its batch, also in a restore, unless that is out of reach just then.

**Test.** The case, and `rewrites::a_successor_lies_beside_its_batch` in `queries`. backups/rewritten-rows-lose-their-last-copy now moves its rows by an `UPDATE`.
