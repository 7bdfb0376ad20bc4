# floors/many-producers-bar-a-late-batch

**Found by** an independent check. Its lines of code are those of release 0.6.

broken promise · plain use · P6, P9, D6, D30

**It takes** a table that has had over 65,536 producers in its whole life, and a retention that grows after something has expired. Loaded files count as producers.

**Shows:** 65,600 meters each send a batch. The retention is set to 30 days, one old batch expires, and the retention is set to a year. A batch that was never sent before, with a row of 50 days ago, then gets a 410, even from a producer that is among the first 65,536. The message blames "an upgrade or a restore", of which there was none. With 65,000 meters it is saved. A keyed table without versions does the same. The limit in guarantees.md covers only tables with versions or lasting views, and upgraded or restored ones.

**Cause:** crates/ledger/src/rules/used_identities.rs:55. Beyond `MOST_PRODUCERS`, each batch of a further producer raises `unlisted_below` to its own newest time, which is the present. `floor_over` (:98) then doubts every batch below the floor, whoever sends it. The list is never pruned.

**Fix.** From version 13 on, a full list casts doubt only on the producers that it lacks. None ever leaves it, so the ranges of the others are whole. It costs one more number for each table and floor.

A producer beyond the first 65,536 is still refused with `may_repeat_expired`, as is any in a table whose list was full before the upgrade. To tell its new batches from its expired ones takes a record of every producer that the table has ever had, which [has no bound](../promises/sparse-seqs-bar-a-late-batch.md).

**Test.** The case, and `a_full_list_doubts_only_the_producers_that_it_lacks` in the ledger. `floors/unlisted-producer-bars-a-late-batch` shows what stays, and is expected to fail.
