# txn/delete-takes-later-rows

**Showed.** A batch that was confirmed after a `DELETE` had counted, or after a `TRUNCATE` in a transaction had answered, lost its rows at the commit. So the count was wrong (query/delete-takes-uncounted-rows), and a predicate that failed on such a row made every later scan fail (safety/delete-poisons-table).

**Cause.** The ledger applied a removal to all batches before its commit.

**Fix.** `Step::DeleteCounted` and `Deletion` carry `through`, the snapshot of the count, and scans, erasure and fetches apply the predicate only to batches through it. A later `DELETE` of the same transaction counts the batches between the earlier bounds apart. `DELETE` without `WHERE` becomes a truncation only if no batch has come since. A `TRUNCATE` that answers before its commit fails with 40001 if one has.

**Test.** `removals::a_delete_spares_the_batches_after_its_count`, `a_second_delete_counts_what_the_first_has_spared` and `a_truncation_takes_no_batch_that_came_after_its_answer`, in the suite `queries` of `node`. The differential check of the workload now applies a `DELETE` through its `counted_through`, and demands that this is no older than what was acknowledged before.

**Cost.** Two new steps in the log, a field in the state, and `counted_through` in the HTTP answer. `BEGIN; TRUNCATE` cannot commit on a table that is being fed, nor can such a table be read back after `DELETE` without `WHERE`.
