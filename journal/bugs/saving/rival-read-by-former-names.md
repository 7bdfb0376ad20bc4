# saving/rival-read-by-former-names

What the last section leaves open is mended in [rival-after-a-restore](rival-after-a-restore.md).

**Showed.** `a` is renamed to `old`, and a new column `a` is added. A batch is saved with `old` = 7. Another with `a` = 7 under the same identity got a 200 as a duplicate and no 409, so its value was lost in silence. The same went for two columns that had swapped names. Found by an independent check.

**Cause.** A refused batch was tried as a replay under all former names, also those that had gone before the saved batch came.

**Fix.** A body that fits the present names is tried only under those that the table has had since the batch was saved.

**Test.** `resending::other_rows_are_no_replay_by_names_from_before_the_batch` and `a_restored_batch_is_replayed_by_names_from_before_the_restore` in the ingest crate's `stories`.

**Cost.** None.

**Attack.** An independent check ran random sequences of swaps, renames, added columns, `RENAME TO`, `UNDROP` and restores on three nodes, with batches in flight across the swaps. No true replay was refused, but `load` was: see `tools/load-refuses-unchanged-file`.
Rivals were still duplicates after any `RENAME TO`. Now only a table's first one can be a restore's, and not even that if the history of names shows that the table gave up an ordinary name then.
`resending::other_rows_are_no_replay_by_former_names_once_the_table_is_renamed` passes.
A second check found that a restored batch is still replayed after further renames and an `UNDROP`, and by reading that no step of a restore before the last looks like a `RENAME TO`.

**Left open at first.** All former names are still tried for a batch that was restored.
A restore makes all the alterations first, and a backup does not say under which names a batch came.
Take two clusters: in one, `a` = 7 is saved and then `a` becomes `old` and a new `a` is added; in the other, `old` = 7 is saved after that. Their backups have the same declarations, identities and rows.
The body `a` = 7 must be a duplicate after a restore of the first, and a 409 after one of the second. So no rule is right for both, with any backup that exists. Later backups could say more, but the ledger's record of a batch would then need a new field too, and that was not tried.
They are also tried for a batch from before a table's first `RENAME TO`, if the name that it gave up has been used by another since, or given up again, or forgotten, or if that was before the upgrade. The ledger then has no record that tells it from a restore.
To refuse on that doubt would give a true replay a 409. `resending::other_rows_are_no_replay_by_former_names_once_the_table_is_restored` shows it, and is expected to fail.
