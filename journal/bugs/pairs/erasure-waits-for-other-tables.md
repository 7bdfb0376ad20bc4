# pairs/erasure-waits-for-other-tables

While other tables began a round of erasure every few seconds, a table's own was not confirmed in time. With `erase_within_ms = 9000` it took 11 s alone, and had not ended after 24 s beside eight others.
`7237ef64` has it too. At the default of a day, a table's rounds are hours apart unless removals crowd it. The history check met it whenever it drew a short deadline, since it has tables with rows from the future, which are trimmed every five seconds.

**Cause.** Each replica erased its log through the *last* `log_erasing` of any table (`Removals::log_erasing`, in the sweep). That takes a checkpoint and then a purge, and the goal moved on in between.

**Fix.** A replica keeps to one goal until it has reached it. The case then takes 14 s, in one run of a debug build.
The purge of vacated keys (`unpurged_through`) also follows the last of all tables. It is unchanged, and the case has no keyed table.

**Test.** `tests/promises/benchmarks/erasure-waits-for-other-tables.py`, which is timed. There is no Rust test yet.
