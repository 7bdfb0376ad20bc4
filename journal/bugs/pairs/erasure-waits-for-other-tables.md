# pairs/erasure-waits-for-other-tables

**Open in part.** While other tables began a round of erasure every few seconds, a table's own was not confirmed in time. With `erase_within_ms = 9000` it took 11 s alone, and had not ended after 24 s beside eight others.
`7237ef64` has it too. At the default of a day, a table's rounds are hours apart unless removals crowd it. The history check met it whenever it drew a short deadline, since it has tables with rows from the future, which are trimmed every five seconds.

**Cause.** Each replica erased its log through the *last* `log_erasing` of any table (`Removals::log_erasing`, in the sweep). That takes a checkpoint and then a purge, and the goal moved on in between.

**Fix.** A replica keeps to one goal until it has reached it. The case then takes 14 s, in one run of a debug build.
The history of seed 950493 with `--faults kill:all --seconds 90` still breaks P32 once, for the keyed table `by_key` (a debug build, beside a compiler).
By reading, and not confirmed: the purge of vacated keys (`unpurged_through`) also follows the last of all tables, and until it is done a replica reports nothing as erased.

**Test.** `tests/promises/benchmarks/erasure-waits-for-other-tables.py`, which is timed. There is no Rust test yet.
