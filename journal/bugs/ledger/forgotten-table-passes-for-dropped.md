# ledger/forgotten-table-passes-for-dropped

**Open.** What is left of the fourth fix of [only-witness-loses-its-file](only-witness-loses-its-file.md). No answer is wrong, but rows that the ledger has already forgotten are deleted, and not set aside.

**Showed.** The ledger has forgotten a table unnoticed. It has given that id to another table or a view, has dropped that for good, and its catalog has changed at a later snapshot than the forgotten table's last batch.
The only worker that knew of the table returns without its `witness`, and none of its other shards differs. It is fed, and deletes the table's rows.

**Cause.** The ledger keeps nothing of what it has dropped for good. The worker shows just what a sound one shows that was away during a `DROP … PURGE`.

**Tried.** An id that belongs to a view now gives the worker away: `sealing::a_forgotten_table_whose_id_is_a_view_s_does_not_pass_for_a_dropped_one`, in the ledger's suite, fails without that.
The rest was weighed and not built. To set aside every such shard would keep purged rows on sound workers after a power loss or the upgrade. To tell the two apart, the ledger would have to keep the fingerprints of purged
tables for ever, or each shard a witness of its own, and neither is there for what has been written so far.

**Test.** `sealing::a_forgotten_table_whose_id_was_dropped_does_not_pass_for_a_dropped_one` is expected to fail.
