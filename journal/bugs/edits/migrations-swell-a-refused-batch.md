# edits/migrations-swell-a-refused-batch

**Found by** an independent check of changes to tables. Its lines of code are those of release 0.6.

crash or hang · unusual use · P4, P12, P45, P51

**Showed.** a table gains 70 columns with defaults, and each is widened. One bad row of 4 bytes then takes a node with 1 GiB past 2 GiB, in 2 runs of 2. In one unwatched run a true replay took 8 GiB and got a 503. With 100 columns, three such requests got no answer in 35 s, and took 39 GiB.

**Cause.** crates/model/src/catalog.rs:147 builds each earlier declaration under each former set of defaults, and each copy clones all those sets again. crates/ingest/src/intake/mod.rs:341 does so for every refused batch, before it looks the identity up, on a socket's thread.

**Fix.** The identity is looked up first. Former declarations are then made one at a time, and without the list of former defaults. A former naming is paired only with the defaults that it can have had: those that name none of the later columns, and whose stamp lies between its fills. That leaves about three for each alteration, where the case had 70.
To record the defaults with each alteration would have needed a new rule of the ledger, and would not have helped existing tables or restored ones. Many renames beside many `SET DEFAULT`s still multiply the tries, though no longer the memory. An accepted batch pays nothing.

**Test.** The case, and `former_declarations::tests::each_reading_that_a_table_has_had_is_among_a_few_for_each_alteration`.
