# pairs/erasure-waits-for-other-tables

**Showed.** While other tables began a round of erasure every few seconds, a table's own was not confirmed in time. With `erase_within_ms = 9000` it took 11 s alone, and had not ended after 24 s beside eight others.
`7237ef64` has it too. At the default of a day, a table's rounds are hours apart unless removals crowd it. The history check met it whenever it drew a short deadline, since it has tables with rows from the future, which are trimmed every five seconds.

**Cause.** Six steps of an erasure either followed the newest goal, or reported nothing while later work was pending. `ee7fc02d` mended only the first, and seed 950493 still broke P32 for a keyed table.

**Fix.** [Each step keeps to its goal, or says how far it has come.](../../erasure.md#no-erasure-waits-for-a-later-one)

**Test.** `erasures` in the ingest crate's `stories`, and the case of this name. The history of seed 950493 with `--faults kill:all --seconds 90` holds, with its limits unchanged.
