# record/large-upsert-never-ends

**Found by** an independent check of the record of clients. Its lines of code are those of release 0.6.

crash or hang · plain use · D10

**Showed.** An `INSERT … ON CONFLICT DO UPDATE` of 1.2 million keys runs beside some 40 corrections a second. It ends only at its timeout of 60 s (2 runs of 2), and takes 5 s if the corrections are for other keys. With 300,000 keys, a lucky try ended it after 27 to 34 s in 3 runs of 5.

**Cause.** crates/sql/src/write/mod.rs:111 redoes no upsert key by key, so one correction makes it begin again. crates/node/src/writes/retry.rs:97 gives the lock only after a try of under 500 ms. Nothing makes a later try likelier to end.

**Fix.** An `INSERT … ON CONFLICT` keeps the rows that it has proposed, and redoes the keys that others have touched from those, as an `UPDATE` does. See [lone writes](../../lone-writes.md). Beyond 64 KiB the rows are written once to a spill on the gateway, with 8 bytes of memory a key. An upsert that reads its own table still begins again, since to redo it would lose an update.

**Test.** The case, `redoing::a_redone_upsert_follows_a_plain_model`, `redoing::an_upsert_that_reads_its_table_is_not_redone`, and every third sweep of the simulation from seed 41,000,000 on.
