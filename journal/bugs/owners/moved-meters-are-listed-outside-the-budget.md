# owners/moved-meters-are-listed-outside-the-budget

**Found by** an independent check of the write path of keyed tables. Its lines of code are those of release 0.6.

broken promise · plain use · P45, P51

**Showed.** Two million meters change their collector. One row that is then sent to each of three workers takes a gateway from 135 to 494 MiB, with a `memory_bytes` of 256 MiB. It grows by about 190 bytes for each moved meter, so the documented outside limit would kill every gateway. It comes again whenever a worker restarts. That was so in 2 of 2 runs.

**Cause.** crates/ledger/src/storage/directory/mod.rs:133 collects all of a table's exceptions in memory. exceptions/listing.rs:63 copies them for each partition, and again for each asker. No budget covers that, or the worker's mirror.

**Fix.** It is open. This has been proposed: List exceptions a range of fingerprints at a time, within a budget. A worker whose mirror would not fit should look its keys up.

**Test.** The case, which is expected to fail.
