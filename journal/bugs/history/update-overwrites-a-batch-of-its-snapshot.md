# history/update-overwrites-a-batch-of-its-snapshot

**Showed.** An `UPDATE` and a batch with the same key were both confirmed at one snapshot. The `UPDATE` had read the older row, and yet its row counted from then on, in queries, backups and restores. The batch's confirmed correction was lost, against P63. An independent check met it in seed 681322. No release has it.

**Cause.** A transaction's commit ends its lock, so a batch that came later in the same entry of the ledger was let through. But the batches of one snapshot are ordered by their attempts, not by their commands, so that batch could sort before the statement's rows.

**Fix.** The ledger notes the tables and times of the checked writes of the present snapshot. A batch that meets them waits for the next snapshot.

**Test.** `tests/promises/cases/history/update-overwrites-a-batch-of-its-snapshot.py`, and `a_batch_does_not_share_a_snapshot_with_an_earlier_statement_on_its_keys` in the ledger's rules.
