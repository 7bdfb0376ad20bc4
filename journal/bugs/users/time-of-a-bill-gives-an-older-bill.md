# users/time-of-a-bill-gives-an-older-bill

**Found by** an independent check that followed the recipes as a user.

**Showed.** Four bills of 101 to 104 kWh, each made two seconds after a correction, all came back as 100 when they were repeated by their own `now()`.

**Cause.** The ledger noted a snapshot only every 40 s, and a time got the last note before it.

**Fix.** The leader [stamps each entry](../../times-of-snapshots.md), so a time names the very snapshot. Without stamps the ledger gives two snapshots that enclose it. The query is then answered only if its tables did not change between those, and otherwise gets a 410 that names both. A time up to 5 s ahead is waited for.

It costs nine bytes in each entry of the log, and under four in the index for each of the newest 500 million snapshots. Stamps need version 13, so the times of a fed table from before the upgrade are refused.

**Test.** The case, `years::a_time_names_the_snapshot_that_held` and `years::a_time_without_stamps_is_refused_if_its_tables_changed` in `queries`, and `a_time_names_its_very_snapshot_or_two_that_enclose_that`. The histories' judge no longer allows a minute.
