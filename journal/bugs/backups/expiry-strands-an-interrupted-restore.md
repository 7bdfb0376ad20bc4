# backups/expiry-strands-an-interrupted-restore

**Showed.** An independent check of operations found it. A restore was killed, and a batch that had lost a row to a `DELETE` expired in the unfinished table. Each further run failed with a 409 (D66, P54).

**Cause.** The first run had [kept its identity taken](restored-identity-outlasts-its-batch.md), and that refusal comes before the ledger's 410, which is the only one that a restore passes over. A producer's batch is tested for its age first, but a restored one was not.

**Fix.** It is now, unless the table still has it.

**Test.** The case, and `an_interrupted_restore_is_finished_though_a_trimmed_batch_has_expired` in `end_to_end`.
