# floors/many-producers-bar-a-late-batch

**Found by** an independent check. Its lines of code are those of release 0.6.

broken promise · plain use · P6, P9, D6, D30

**It takes** a table that has had over 65,536 producers in its whole life, and a retention that grows after something has expired. Loaded files count as producers.

**Shows:** 65,600 meters each send a batch. The retention is set to 30 days, one old batch expires, and the retention is set to a year. A batch that was never sent before, with a row of 50 days ago, then gets a 410, even from a producer that is among the first 65,536. The message blames "an upgrade or a restore", of which there was none. With 65,000 meters it is saved. A keyed table without versions does the same. The limit in guarantees.md covers only tables with versions or lasting views, and upgraded or restored ones.

**Cause:** crates/ledger/src/rules/used_identities.rs:55. Beyond `MOST_PRODUCERS`, each batch of a further producer raises `unlisted_below` to its own newest time, which is the present. `floor_over` (:98) then doubts every batch below the floor, whoever sends it. The list is never pruned.

**Likely fix:** The same as for promises/sparse-seqs-bar-a-late-batch: keep the identity filter's entries of expired batches, and ask that. At least, doubt only the producers that are not listed (a listed producer's ranges are whole, unless the table was upgraded or restored), and only the times that unlisted batches have had.

The case was broken in 2 runs of 2 on f9352a16, and holds with `CONTROL=1`.

**Test.** The case, which is expected to fail.
