# An independent check of the operator's tools

It covered backup, restore, the runbooks, growth, and the rolling upgrade from 0.6 (f9352a16) to 527362fc. It ran for about 40 minutes on three cores of a busy machine, with real processes on loopback.

## Finds

Each case broke twice and held with `CONTROL=1`. The first five need `EARLIER`: bb7305f1 for the predecessors, and f9352a16 for the others.

| case | class | what happens |
| --- | --- | --- |
| `mixed-delete-takes-another-row` | lost data | During the upgrade, a `DELETE` on a product of stored sums takes other rows at 0.6's replicas than at 0.7's. They still differ after `finalize`. |
| `upgrade-retypes-a-fill` | wrong answer | A rare form in a `USING` of 0.6 gives other values after the upgrade, or makes its table's queries and every backup fail. |
| `earlier-restore-drops-column-kinds` | wrong answer | 0.6's `restore` takes a backup that needs version 13, exits with 0, and drops the marks of `REAL` and wall-clock columns. |
| `earlier-views-bar-a-restore` | broken promise | A materialized view of 0.6 with two zones still answers, but no restore of its cluster ever finishes. |
| `erasure-bars-the-rescue-of-predecessors` | broken promise | After a `DELETE`, the snapshot that `give-up` names for copying the predecessors cannot be read. |
| `give-up-meets-a-restart` | broken promise | `give-up` fails with "partition 0 is on the move" just after a worker's start. That made `tools/backup-forgets-losses` fail in 1 of 75 runs. |

## What ran, and what held

- **The upgrade under load and faults.** `history.py --upgrade-to --real-release` on six nodes, for 209 s with 22 faults, broke nothing in 3,746 writes and 6,392 answers.
- **The same, secure, with growth and retirements.** In 411 s with 4,093 writes and 4,723 answers, only P32 broke (seed 391330). One erasure was still waiting 18 s after the load, and had finished within a minute. A dozen nodes shared three cores, and the machine's load was over 50, so it is listed as a lead.
- **Statements across releases.** Two minutes of `differ.py`'s statements went to a gateway of each release, over workers of 0.6 and then of 0.7. No difference in rows was seen, only in what is refused.
- **Stored definitions.** 62 views and checks of 0.6 were restored before and after `finalize`, and upgraded in place. 77 fills and views were compared across gateways, as were 20 `DELETE`s. These gave three of the finds.
- **Commands across releases.** `load`, `verify` and `backup` of both releases worked in four mixes of nodes. Each release's `load` took the other's as a repeat.
- **Rival backups.** Four at once, paused and killed at random, ran for a minute each to a folder and to a mock bucket, beside deletions, drops and renames. Of about 380 backups 214 finished, and all 54 snapshots that `--list` showed passed `--check`.
- **A ledger that has forgotten, and shards that were put back.** 30 random runs of each, on plain, keyed and versioned tables, some through an upgrade or growth. Each followed the runbook, resent all batches, wrote on, backed up and restored. No deleted row came back, no key counted twice, and lookups and views agreed with scans. One seed's alarms came from the check's own model, which took an updated row of a keyed table to go with its first batch.
- **The same while both releases ran.** 22 of 24 runs held. See the leads for the other two.
- **`--predecessors`.** 40 runs from 0.5, of which 29 had predecessors. All rows that counted afterwards had right values.
- **Full disks during a repair.** Three runs of 150 s under writes, with emptied, damaged or absent nodes, and 0 to 30 MiB free on one, two or all disks. Every answer was exact, and the cluster became healthy once it had space.

## Leads

- In two runs, a loss of the ledger was accepted before `finalize`, after a forgotten `DELETE`. A partition stayed incomplete, and the gateway, which ran 0.6, listed nothing as lost. That looks like `operator/forgotten-delete-is-not-listed-as-lost`, which 0.7 mends. Whether finishing the upgrade then ends it was not tried.
- The late erasure above came right after `finalize`. Workers logged "no other holder can check an erasure for now".
- A list of eight or more rows with `'2.5'` for an `INT` worked in 0.6 and is refused now, also in a stored `CHECK`, which then refuses every batch. The changelog does not name it.
- An earlier `backup` is refused only when it asks for a part (crates/tallyfold/src/http/backup.rs:43), so a cluster whose tables are all empty may let it through. From reading.
- Not reached: regions, rival backups with `--keep-days 0` or beside a restore, a retirement onto full disks, `readmit`, stolen secrets, and a real object store.
