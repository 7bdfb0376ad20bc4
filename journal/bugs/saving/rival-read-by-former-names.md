# saving/rival-read-by-former-names

**Open in part:** see the end.

**Showed.** `a` is renamed to `old`, and a new column `a` is added. A batch is saved with `old` = 7. Another with `a` = 7 under the same identity got a 200 as a duplicate and no 409, so its value was lost in silence. The same went for two columns that had swapped names. Found by an independent check.

**Cause.** A refused batch was tried as a replay under all former names, also those that had gone before the saved batch came.

**Fix.** A body that fits the present names is tried only under those that the table has had since the batch was saved.

**Test.** `resending::other_rows_are_no_replay_by_names_from_before_the_batch` and `a_restored_batch_is_replayed_by_names_from_before_the_restore` in the ingest crate's `stories`.

**Cost.** None.

**Open.** If the table was restored or renamed after the batch was saved, all former names are still tried.
A restore makes all the alterations first, then saves the batches, and then renames the table, and a backup does not say under which names a batch came.
So the ledger then has the same record of a batch that came as `a` before the rename, whose replay must be a duplicate, and of one that came as `old` after it. Nor does it tell a restore from a `RENAME TO`.
To refuse both would give a true replay a 409. `resending::other_rows_are_no_replay_by_former_names_once_the_table_is_renamed` shows it, and is expected to fail.
