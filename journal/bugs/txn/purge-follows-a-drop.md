# txn/purge-follows-a-drop

**Showed.** An open transaction had run `DROP TABLE t PURGE`. A batch for `t` was confirmed, and another session dropped `t`, which should have kept it for the grace period. The transaction committed, and the batch was gone for good. The other way round, a purge that had named a dropped table destroyed it after another session's `UNDROP` had been confirmed.

**Cause.** The commit held a purge to what its statement saw only if the table was visible by then, and did not ask whether it had been visible before.

**Fix.** A purged table must be unchanged since the statement, whether it is hidden or not, which a later `DROP` also fails. If it was hidden then and is visible now, the commit fails with 40001 too. The ledger judges that at the commit itself, by steps that it already had. An `UNDROP` needs the table's name and those of its views, so if one of them is in use, it must not have been given up since. If all are free, the commit first brings the table back and drops it again, which fails unless it is still dropped.

**Test.** `removals::a_purge_takes_no_table_that_was_dropped_or_brought_back_since` and `removals::a_purge_that_is_held_up_takes_no_table_that_is_back`, in the suite `queries` of `node`.

**Cost.** Up to three small steps in the commit for each purged table, and a reading of the voters' clocks if that was dropped and its names are free. It also fails with 40001 if another has meanwhile taken, given up or renamed a column under one of those names.

**Attack.** An independent check ran these stories on real processes, with `TRUNCATE`, `DELETE`, renames and a replaced table against the same rivals, and lost no batch. But the first fix had only the gateway ask whether the table was back. So a `COMMIT` that was held up by its rows still destroyed a table whose `UNDROP` had been confirmed meanwhile, and any `COMMIT` destroyed one that had been dropped and brought back. Both are mended as above. A change of leader was not tried: the checks are now part of the commit's own command. It also mended [commit-meets-a-purge](commit-meets-a-purge.md).
Another ran some 30 purges without a rival beside the last version: of several tables of one name, with views, savepoints, a full catalog, a grace that runs out, a dead voter, and `as_of` and a restore afterwards.
One kind had come to fail with 40001 every time: a transaction that brought a table back, read it and purged it. The check of what it had read came after the new steps, and took their drop for a rival's. It now comes before them, and the second test has that story too.
