# pairs/erasure-waits-for-other-tables

**Open.** While other tables begin a round of erasure every few seconds, a table's own is not confirmed in time. With `erase_within_ms = 9000` it takes 11 s alone, and has not ended after 24 s beside eight others.
`7237ef64` has it too. At the default of a day, a table's rounds are hours apart unless removals crowd it. The history check now meets it whenever it draws a short deadline, since it has tables with rows from the future, which are trimmed every five seconds.

**Cause.** By reading, and not confirmed: each replica erases its log through the *last* `log_erasing` of any table (`Removals::log_erasing`, in the sweep). That takes a checkpoint and then a purge, and the goal moves on in between.

**Tried.** Nothing. A replica might keep to one goal until it has reached it.

**Test.** The case `pairs/erasure-waits-for-other-tables` is expected to fail. It is timed, so once it holds it belongs in `benchmarks/`.
