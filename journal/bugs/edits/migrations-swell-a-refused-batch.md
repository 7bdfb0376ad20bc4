# edits/migrations-swell-a-refused-batch

**Found by** an independent check of changes to tables. Its lines of code are those of release 0.6.

crash or hang · unusual use · P4, P12, P45, P51

**Showed.** a table gains 70 columns with defaults, and each is widened. One bad row of 4 bytes then takes a node with 1 GiB past 2 GiB, in 2 runs of 2. In one unwatched run a true replay took 8 GiB and got a 503. With 100 columns, three such requests got no answer in 35 s, and took 39 GiB.

**Cause.** crates/model/src/catalog.rs:147 builds each earlier declaration under each former set of defaults, and each copy clones all those sets again. crates/ingest/src/intake/mod.rs:341 does so for every refused batch, before it looks the identity up, on a socket's thread.

**Fix.** It is open. This has been proposed: record the defaults with each alteration. Look the identity up first, and read the body once, by the declaration of its snapshot.

**Test.** The case, which is expected to fail.
