# A fourth check of operations

An independent check ran a release build of `1694706f`, and all four releases, as separate processes.

## What broke

Each case failed at least twice, and held with `CONTROL=1`.

| case | class | in `02dc40cf` |
| --- | --- | --- |
| replicas/given-up-successor-revives-null-rows | wrong answer | yes |
| replicas/given-up-batch-counts-in-its-successor | wrong answer | yes |
| replicas/resent-batch-gets-other-values | wrong answer | yes |
| replicas/rewritten-rows-are-given-up-twice | wrong coverage | yes |
| backups/slow-restore-revives-an-expired-batch | wrong answer | no |
| backups/backup-outlasts-an-accepted-loss | wrong backup | not judged |
| backups/expiry-strands-an-interrupted-restore | hang | partly |
| backups/restored-identity-outlasts-its-batch | refusal, of the same cause | yes |
| backups/restore-bars-retractions-after-a-check | refusal | no |
| backups/removed-rows-pass-for-given-up-ones | refusal | no |
| upgrades/earlier-insert-bars-restored-retractions | refusal | no, by reading |

## What held

- **Formats.** `upgrades/folder-and-backup-open-whole` held for `54f7501`, `516628f`, `febcaf38` and `02dc40cf`: on four killed nodes, on one stopped node, and through all four in turn. It did so on `ceda39e6` too. Their backups had formats 1, 2 and 4. Two chains first stalled under `febcaf38`, without the changelog's `set-time`.
- **Regions.** Nodes joined and retired in two regions, under kills, pauses, cuts and power losses (seeds 1 and 5). A model agreed with 5,784 answers and backed-up tables, over 14,688 batches. The destination lost power in 99 of 157 backups, and stayed restorable. Two upgraded clusters gained a region, and retired all three founders at once.
- **Twins.** One of two clusters was restored after each round of random writes and alterations: 11,611 steps, with seeds 1 to 4, 33 and 34. They differed only in refusals like those above. In 4,994 further steps one lost manifests or disks, grew, or had folders moved back (seeds 6, 9, 18 and 21).
- **Recent fixes.** The cases of `a7591d38`, `66c5d7af`, `9359c124`, `d66699d9` and `a7087f87` held. So did five further readmissions, and 70 large keyed batches against a model. Appends beside a lagging resolver got the 429 of `06084716`.
- Eight backups beside alterations, and restores of 23 unusual catalogs.

## Leads

- Views of `54f7501` change their meaning, and the changelog does not say so: `AT TIME ZONE 'CET'` or `'+02'`, two conversions in a row, and casts to `real` or `varchar(n)`.
- `finalize` bars retractions after a `NOT VALID` check, as a restore does (twice, without a case).
- `readmit` beside surviving successors doubled every row, and `verify` called that wrong (once).
- After an accepted loss and a restore, three retractions got a 404 where the source gave a 200.
- A forgotten rewrite that was erased may cost batches from long before it. They were listed as lost.
- Not tried: buckets, secure clusters, waiting migrations, and format 3, which no release wrote.
