# replicas/upgrade-spreads-a-list-with-holes

**Found by** an independent check of the core's fixes, before they were released.

**Showed.** One replica had skipped batches under release 0.6, and was upgraded first. The two sound replicas then took its list of superseded rows, and a count of 60,000 became 697,943 in a healthy cluster. If that replica got an empty disk before `finalize`, the answer stayed wrong.

**Cause.** Two fixes met. The upgrade throws every list away, so every replica is far behind and asks its peers. The guard on offered lists rested on the [audit](../../audits.md), which is off until `finalize`, and then said yes.

**Fix.** No list is offered or taken before version 13, and no rollup either. From then on both need the holder's audit. So each replica works its own list out during the upgrade.

**Test.** `upgrades/upgrade-spreads-a-list-with-holes`.
