# A check of the core at f9352a16

This check looked at what had barely been tried: give-ups and erasures beside repair, power losses under large keyed tables, wrong clocks, and very many producers. All nodes were processes of the release build, on three cores.

## What was found

Each case was broken in two runs of two, and holds without its trigger. All five came from reading the code, and the last two had been leads.

| bug | class | what happens |
| --- | --- | --- |
| fast-clock-drops-a-retained-row | lost data | After a retention has grown, a node whose clock is ahead confirms a keyed batch without a row that is within the retention. |
| one-slow-clock-dates-the-snapshots | wrong answer | While one of three voters is down and another's clock is 45 s behind, a look back to a time has batches that were sent 40 s after it. |
| slow-gateway-refuses-a-past-time | broken promise | A gateway whose clock is behind refuses a look back to a past time with a 400. |
| slow-clock-pins-meters | broken promise | After one batch through a node whose clock is behind, its meters no longer follow a new producer, even once the clock is right. |
| many-producers-bar-a-late-batch | broken promise | A table that has had over 65,536 producers refuses good late batches after its retention has grown. |

The first four have one cause. The ledger keeps a time that no single clock can move, but these places go by one machine's wall clock.

## What ran

**Give-ups and erasures beside repair.** One client wrote four tables on six or more nodes: one without a key, one keyed by meter and time, one with versions too, and one keyed by meter alone. It saved, replaced, retracted and replayed batches, and ran `DELETE`, `UPDATE` and `TRUNCATE`, with erasures every few seconds. Single nodes were killed, emptied or put back between its requests. Now and then all replicas of a partition lost their logs, their segments or everything, or went back to older copies. The lost batches were then given up and sent again, and in later runs a lost disk sometimes came back afterwards.

Seven histories of about a minute held. They had 1,728 new batches, 101 faults of nodes, 29 losses of a partition, 983 given-up batches and 273 resends. A model judged 4,422 queries, 1,146 answered looks back, 3,423 fetches and 12 partial answers. After 19 finished erasures, every file was searched for the removed rows' texts; that search saw only a third to a half of the live rows' texts in the longer runs. The model took from the fetches which rows were lost, so it did not judge whether a given-up batch still had a copy.

Three further runs stopped early. In one the model did not know of a given-up batch whose rows had all been deleted. In one the script did not confirm a loss of 0 batches. The third is the first lead below.

**Power losses under large keyed tables.** Three runs of about two minutes sent 14.1, 7.1 and 23.1 million rows of 150,000, 120,000 and 800,000 meters, with corrections of up to 60,000 rows and moving meters. The first had retractions and replacements. The others had deletions and erasures, and the second had versions and six nodes. There were 46 faults, each with a power loss that dropped unsynced data: of one node, of all, at a chosen sync, during a restart, or during the repair of an empty disk. All 930 answers from views, scans and lookups were right. No run had retractions beside erasures, since that is a known bug.

**Wrong clocks under load.** The recorded load of two keyed tables ran for 110 s on six nodes, without retractions. Nodes were restarted 11 times with clocks drawn from between 57 years behind and 90 years ahead, beside two kills of the leader, a cut and a power loss. Of 9,350 requests, 6,021 answers were recomputed, and every promise that its checker judges held. That load has no look back to a time and no longer retention.

**Very many producers.** 68,000 producers each sent one batch to a plain table and one to a keyed table, over 600 connections, while nodes were killed 13 times, three of them with an emptied disk. Totals and listings were exact, and all 17,000 replays named their first snapshots. No node of 512 MiB was seen above 300. The keyed table took about 620 batches a second, and the plain one 1,650.

## Leads

- A resend of a given-up batch, or of one that expired before a longer retention, is copied to the replicas before the ledger refuses it. So rows that a removal had erased are in the logs again while `system.erasures` says `done`. They were gone within ten seconds in all ten such cases. A replica that stops meanwhile would keep them for longer, which was not tried (crates/ingest/src/intake/mod.rs, `save_as_named`).
- If every replica goes back to before the erasure of a `TRUNCATE`, the table is out of reach until the operator gives up "0 batches" with `--confirm 0`. That works, but no row that counts is lost, and the runbook does not mention a count of 0 (crates/ingest/src/controller/losses.rs, `mend`).
- By reading, one voter whose clock is over two minutes behind, beside one that is down, makes times that were answered before a 410 for good (crates/ledger/src/storage/moments.rs:56).
- By reading, a fast clock also lets `kafka` and transactions pass the guard for late rows (crates/ingest/src/intake/stage.rs:192).
- These were not tried: give-ups beside expiry, lasting views or rival writers; workers that retire during a loss; clocks that jump while a node runs; power losses that also change a machine's boot; and over 68,000 producers.
