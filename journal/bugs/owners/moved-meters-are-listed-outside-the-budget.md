# owners/moved-meters-are-listed-outside-the-budget

**Found by** an independent check of the write path of keyed tables. Its lines of code are those of release 0.6.

broken promise · plain use · P45, P51

**Showed.** Two million meters change their collector. One row that is then sent to each of three workers takes a gateway from 135 to 494 MiB, with a `memory_bytes` of 256 MiB. It grows by about 190 bytes for each moved meter, so the documented outside limit would kill every gateway. It comes again whenever a worker restarts. That was so in 2 of 2 runs.

**Cause.** crates/ledger/src/storage/directory/mod.rs:133 collects all of a table's exceptions in memory. exceptions/listing.rs:63 copies them for each partition, and again for each asker. No budget covers that, or the worker's mirror.

**Fix.** From version 13 a listing goes in pages of at most 4,096 keys, each with a timeout and tries of its own. A replica reads a page for all who wait, hindmost first, and holds 1/128 of its memory at most. The former message is served from the same pages, within a grant.
A worker's mirror has 1/16 of its memory, which is about 380,000 keys for each GiB. A table that does not fit is dropped from it, and its keys are looked up with each batch, as they already were while a listing was awaited. It tries again after ten minutes.
A gateway's list of the keys that were handed over, which queries use, was whole in memory too. It now comes in pieces of 4 MB, which become runs of its key directory.
By reasoning, the main job pays one more call for each 4,096 moved meters after a worker's restart, and nothing otherwise.

**Test.** The case, and the story `moved_meters_are_listed_in_pages_and_looked_up_once_they_do_not_fit`.
