# txn/purge-follows-a-drop

**Showed.** An open transaction had run `DROP TABLE t PURGE`. A batch for `t` was confirmed, and another session dropped `t`, which should have kept it for the grace period. The transaction committed, and the batch was gone for good. The other way round, a purge that had named a dropped table destroyed it after another session's `UNDROP` had been confirmed.

**Cause.** The commit held a purge to what its statement saw only if the table was visible by then, and did not ask whether it had been visible before.

**Fix.** A purged table must be unchanged since the statement, whether it is hidden or not, which a later `DROP` also fails. If it was hidden then and is visible now, the commit fails with 40001 too. The gateway learns the newest catalog before it judges that. An `UNDROP` that is still under way when the `COMMIT` begins may come first, as it may before a lone purge; a batch that it lets in still fails the commit.

**Test.** `removals::a_purge_takes_no_table_that_was_dropped_or_brought_back_since`, in the suite `queries` of `node`.

**Cost.** One read of the ledger at the commit of a transaction that purges a table.
