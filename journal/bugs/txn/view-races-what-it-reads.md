# txn/view-races-what-it-reads

**Showed.** A transaction made a plain view, and another swapped two columns of its table, or dropped that and made a new one. Both committed, and the view read the other column or the other table. So did a `DROP VIEW` or a `CREATE OR REPLACE VIEW` beside a new view that read it, and two views could come to read each other. Statements that commit by themselves could race alike.

**Cause.** A gateway checked these statements against its own catalog. The ledger checked again only for `ALTER TABLE`, and the gateway for a transaction's `DROP TABLE`, shortly before the commit.

**Fix.** Such a transaction begins with a step, `SameDependencies`. It fails if a name that a new view reads has been given up or its table altered, or if a plain view has been made that names what is dropped or replaced. The gateway's check before the commit is gone.

**Test.** `catalog::a_view_and_what_it_reads_do_not_change_past_each_other` and `catalog::a_lone_drop_and_a_lone_view_do_not_both_succeed` in the node's `queries` suite.

**Cost.** One more kind of step in the log, and version 8 of the messages. Such transactions fail with 40001, also if the other has only changed a retention. A lone statement is planned again.

**Attack.** An independent check got no refusal from a restore of chained views, from tables and their views made in one transaction, from savepoints, or beside writes and other clients' changes. A transaction that drops or replaces `v1` does get 40001 if a view made meanwhile only has `v1` as a word. It did for `v10` too, since digits were not taken for part of a name; now they are, and the first test has that pair. Two `ALTER TABLE`s could still [change a natural join between them](../sql/view-misses-a-swap.md), which is mended. A second independent check saw that pair fail without the change, and found no spelling of a name that the new rule misses.
