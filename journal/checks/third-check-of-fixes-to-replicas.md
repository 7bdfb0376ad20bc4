# A third check of the fixes to keys and replicas

It ran on processes of dccd85e6, on a very busy machine. It found no wrong answer and no lost batch.

## What broke

| bug | runs |
| --- | --- |
| [Each round of states reads all history](../bugs/overload/each-round-of-states-reads-all-history.md) | In one run of 150 rounds, a round's CPU rose steadily from 0.10 to 1.36 s. The control, 9384d51c and 02dc40cf stayed under 0.1 s. |
| [Abandoned batches keep all others out](../bugs/overload/abandoned-batches-keep-all-others-out.md) | Broken twice, and the control held. 9384d51c lagged for 83 s of 85, and then saved at once. Six runs of earlier forms held, with one gateway, or a lag that was short or never ended. |
| [New keys on a full disk shut readers out](../bugs/saving/new-keys-on-a-full-disk-shut-readers-out.md) | Broken twice. The control and 02dc40cf held. With 20 MB free, a retraction, a rebuild of 2.6 million keys and an `INSERT` of 4.4 million at 512 MiB held. Two other `INSERT`s were refused for lack of memory. |

## What held

- **Sorted elections.** Eight runs on one or three nodes of 256 MiB compared 1,329 answers with a model. They mixed batches of up to 150,000 rows, repeated keys, versions, replacements, retractions, updates, deletions, erasures, views and looks back.
  Keys were integers or texts, with a timestamp, a date or no time. Nodes were killed, also during a sort, and lists were deleted or damaged. Two runs upgraded from 02dc40cf on the way. Some large transactions got 54000.
- **Two further runs differed, and so did 9384d51c.** The model had kept both versions of a row that one transaction updates twice. With only the last, that seed passed, and is among the eight.
- **Wide parity** mended holes at a segment's start, middle and end, and a cut file.
- **The ledger's index** came through 13 kinds of damage to one of its copies on every replica, of one node and of three. No file had an erased key in plain text.
- The five cases of b465cf7b and f6f2ef82 hold. The changes to existing tests in 101583b2, 1ac2f54e, 66c5d7af and 06001cb7 weaken no demand.

## Leads without time

- 9359c124, a7591d38, 66c5d7af and 06084716 were only read. The two commits on recovery got no new cases.
- After 9359c124, a retraction still sorts every version of its keys.
- Eight batches with the same 400,000 keys took about 35 s of CPU on each replica, and kept readers out for 85 s.
- Sorted elections beside expiry, pinned rows and lasting views.
- A damaged `presumed-loss` file may hold up an inquiry for good. Refuted later: three nodes restarted with empty files, and with garbage, and became healthy. One that cannot be read at all makes its node count as silent, since it may be the only note of a loss. `accept-loss` ends that wait, but nothing names the file.
- A worker that has no partition in an old log is no longer awaited, though it may be the only witness. [Confirmed later](../bugs/ledger/replaced-witness-is-not-awaited.md).
