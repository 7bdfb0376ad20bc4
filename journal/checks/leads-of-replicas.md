# The leads about storage, replicas and overload

Each was tried on running processes of 80438098, unless its row says otherwise. The machine was busy, so times are upper bounds.

## Storage and replication

| lead | what was tried | outcome |
| --- | --- | --- |
| An unlistable `summaries` or `superseded` | A `DELETE` while one worker's listings failed. | The erasure waited and `problems` was empty. [Mended](../bugs/replicas/unlistable-summaries-hide-under-healthy.md): the folder is named. |
| An unlistable `shards`, `ledger`, `owner` or `witness`, or a folder within `ledger` | Each in turn, on one of three nodes. | The node does not start, or its voter stays out. `problems` says so, and the others answer in full. The error now names the folder, and the runbook has the step. |
| Twins are matched by the ledger's digest | Only a test of the store, since the window is a second wide. | [Mended](../bugs/replicas/mending-copy-is-collected.md). |
| A needless `readmit` stays | One was left, and old segments came after a later erasure. | The erased row counted. [Mended](../bugs/replicas/needless-readmit-lies-in-wait.md). |
| Parity writes small pages | A sector that refuses reads and partial writes. | [Mended](../bugs/replicas/bad-sector-is-never-mended.md). |
| Two damaged logs and an empty third | 2 KB zeroed in each. | [Mended](../bugs/replicas/two-damaged-logs-are-not-mended.md). |
| A give-up restarts all lists | 150 states of 20,000 keys, and one batch given up. | Only speed. The right answer came after 11 s, and `problems` named the lag meanwhile. |
| Retention and lasting views under disk faults | `_lasting.py 3 200`, with equal segments: 395 commits and 858 answers. | Nothing broke. |
| Hung reads | One worker's reads of segments hung, under corrections, queries and a `DELETE`. | As documented. Every gateway saved and answered within 0.3 s, `problems` named the disk, and the erasure ended once it answered. |
| A backlog beyond `most_lacking_batches` | A worker missed 180,000 batches. Once it was whole, the other two lost their rows. | Nothing broke. It caught up in 3 s, and all rows counted. |
| Erased values on the disks | All files were searched for a deleted text after the hung reads. | None had it once the erasure was done. |

## Keys

| lead | what was tried | outcome |
| --- | --- | --- |
| A page of marks cannot split within a snapshot | An `UPDATE` of 1, 2 and 4 million rows on one node of 512 MiB. | The right answer came after 7, 33 and 160 s. [Mended](../bugs/overload/large-update-shuts-readers-out.md). |
| A batch that supersedes millions of rows | The same runs. | Mended likewise. |
| Two suspects of one batch in different tiles | A late batch of 600,000 rows whose second half repeats its first, with and without time in the key, from the log and from a segment. | Did not repeat. All four answers were right. A block never cuts one batch's rows of one time. |
| A new key is claimed on a frozen home | Two replicas frozen, and 30 new meters. | [Mended](../bugs/keys/new-key-is-claimed-on-a-frozen-home.md). |

## Overload

| lead | what was tried | outcome |
| --- | --- | --- |
| "Too many open files" is taken for damage | A limit of no files for 45 s. | [Mended](../bugs/overload/lack-of-descriptors-is-taken-for-damage.md). |
| Idle shards are in no budget | Keyed tables of one row on a node of 256 MiB, until one was refused. | Did not repeat. The catalog's budget stopped them at about 3,620, with 166 MiB. A shard still takes 40 KB, and a worker with several partitions was not tried. |
| The `corrected` benchmark fails most writes | Floods of corrections and queries on three nodes with two cores. | [Mended](../bugs/overload/overload-outlasts-its-load.md): answers return after 3 to 6 s, not 128 or over 300. Carrying the load is a matter of speed. |
| Deadlines in an overload | The same floods, and 800 clients on six nodes with two cores. | On three nodes no reply was over 1.2 s late. On six, clients saw up to 5 s, while no logged query was over 0.4 s late by its node's clock. Where the rest passed is not known. |
| Elections in an overload | The same floods. | Only speed. There were up to 12 in a minute, and they ended with the load. The run that took 128 s to recover had none. |
| The first phase of `regional` did not end | 27 nodes and 20,000 producers on three cores. | No hang at that size. With 80% of the queries failing, a phase of 45 s took 60 to 65, since it waits for its last requests. A phase of 60 s at a far greater overload took 140. |

## The check of the replicas' fixes

| lead | what was tried | outcome |
| --- | --- | --- |
| A released worker's copy without an entry | Such a worker came back after the holders had lost all. | The batch was given up. [Mended](../bugs/replicas/released-copy-without-an-entry-is-given-up.md). |
| A retiring worker deletes a released shard unasked | A dead worker was retired, all others lost their rows, and it was started. | Did not repeat. It had been removed with its release, refused to run and kept its files. One that is still a member, for another partition, was not tried. |
| A second listing stops the start | The second to fifth listings of a folder failed in turn. | [Mended](../bugs/replicas/second-listing-stops-start.md). |
| `_storm.py 5 300 3 destroy,forget,forget` sets data aside again | That seed three times, and one other. | It repeated twice. The script's `shard` fault can remove `witness` too. After an accepted loss, rows without that file may be of the forgotten history, so they are set aside and taken back. No answer was wrong, and the runbook now says so. |
| `history.py --upgrade-from`, seed 4411, did not end | The same run, for 14 minutes. | No hang: the cluster was healthy. The script had not finalized, so each resent keyed batch got a 503 for its 10 s. |
| Resent keyed batches get a 503 before `finalize` | The same run. | As documented in the upgrade steps. |
| A gateway retired through itself | `fleet/retire-fails-at-its-own-gateway`. | It holds. |
| Two cases had become weaker | Both have their former sizes and demands again. | They hold. |
| No test shows that undeleted sorts hold up erasures | An unlistable folder under `sorts`, and a `DELETE`. | As documented. The erasure waited until the node had started without it. |

## The second checks

These were tried on a release build of `9384d51c`.

| lead | what was tried | outcome |
| --- | --- | --- |
| Weights and memory decide where blocks are cut | Workers of three sizes, with 64 KB zeroed on two and the third wiped. | Ten batches were lost. [Mended](../bugs/replicas/unequal-segments-are-not-mended.md), whatever has made the files differ. |
| A batch in several lagging partitions | Six producers for 100 s, with the resolvers of both partitions stuck. | Three were refused for over 90 s. [Mended](../bugs/overload/corrections-starve-largest-live-batches.md). |
| `restore_rest` gets a 429 | Only a story with stuck resolvers. The command repeats a refused request, so it lost nothing. | It now waits. |
| A save with an offset waits beyond 30 s | 400,000 rows beside a stuck resolver. | A plain one got a 429 after 7 s. One with dead letters timed out at 30.0 s, and now gets the 429 too. |
| `include_released` and a missed erasure | Such a worker came back, with and without the manifests. | The partition never answered again. [Mended](../bugs/replicas/unerased-released-copy-bars-a-give-up.md). |
| Dated digests under a forgetful ledger | Ten batches in segments were trimmed, two again, and a wiped replica fetched them. A third erasure, of two batches, was forgotten. With and without a key. | Nothing broke. Just those two were given up. |
| Bad sectors | The first, a middle and the last sector of a sole node's segment. | All were mended. |
| Spliced logs | A keyed table, with four holes in one copy, with holes in two copies, and with two that adjoin. | The last lost its batch. [Mended](../bugs/replicas/adjoining-holes-are-not-spliced.md). |
| A worker's spilled sort outlives its gateway | A cursor over 1.2 million sorted rows on nine nodes, a killed gateway, and a `DELETE`. | The erasure was done after 6 s, while one worker still had its spill open. Such a file has no name, so no folder had the rows, and it goes with its lease. |
