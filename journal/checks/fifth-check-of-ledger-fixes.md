# The fifth check: fixes to the ledger

It read the fixes to late rows after a give-up, to `as_of` a time, to manifests and to outlines, and tried them on processes of a debug build. Each script ran once unless it says otherwise.

## What ran

| what | result |
| --- | --- |
| Two tables were fed through a rolling upgrade from 0.6, with kills and a step back while the releases were mixed, then three changes of leader and an emptied voter. Each of three gateways was asked about 250 random times in three tables. | The gateways never differed, and no answer lay outside what the writers had seen. 5 of 148 look backs into fed tables were refused amid the changes of leader. The times before `finalize` were all 404s, which is the second find. |
| Six kinds of change just before a time of release 0.6 | `DELETE` and `TRUNCATE` were never missed. The four changes of definitions got a 404 or a 400. |
| A leader 20 minutes ahead beside a paused voter | All 60 look backs were exact. |
| A gateway 20 minutes ahead | It answered for the future. |
| Sparse, nearly filled and dense seqs, with a key and with `expiry = 'row'`, saved by 0.6 and by this release. Then a retention shrank and grew, and a batch was given up. | Of 504 batches, no new one lost a row, each refusal had `may_repeat_expired`, and no expired row came back. |
| A former holder had the last manifests, and was killed and paused while it handed them over. The first holder to return lost its disk again. | In two runs all 39 batches came back in their order, and counted as duplicates when sent again. The one run that looked found its old manifests gone afterwards. |

By reading, the two releases apply one log alike. Stamps and the count of unused seqs are kept only under version 13, by the ledger's own state, and outlines are each replica's own affair.

## What was found

- [A fast gateway answered for a time that had yet to come.](../bugs/ledger/fast-gateway-answers-a-future-time.md)
- [A time without stamps denied a table that it had.](../bugs/ledger/earlier-time-misses-a-definition.md)
- The stamps had inherited [the slower of two clocks](../bugs/ledger/one-slow-clock-dates-the-snapshots.md).

All three are mended. In the first script, the times before `finalize` are now answered for the quiet table and get a 410 for the fed ones, and all later times are exact.

## The replaced tests

| test | verdict |
| --- | --- |
| `a_file_that_is_cut_anew_revives_no_row` | It is as strict about revived rows, and stricter about lost ones. It no longer demands that a batch is cut which reaches beyond the loaded rows. That demand was unsafe, and `load` now stops there. |
| `a_time_names_the_snapshot_that_held` | Stricter. |
| The two stories of a replaced holder and an outlined epoch | As strict. Their demands are unchanged, and a worker that is simply dead has a story of its own. Neither asserts that an outline was made, nor did they before. |
| `manifests_that_cannot_be_read_make_no_batch_lost_that_a_store_holds` | Its demands are unchanged. It no longer runs beside workers that cannot answer, which is the fix's recorded cost. |
| `bytes_without_moments` | As strict about batches. The size and the thinning of stamps have unit tests. |
| The histories' judge of times | It is stricter about answers: no lag, or 2 s near a fault, where it allowed 60 s. It allows any 410 until a minute after `finalize`, even of a quiet table, which only `years::a_time_without_stamps_is_refused_if_its_tables_changed` forbids. |
| `power-loss-takes-a-copys-entry` and `unlisted-copy-of-an-outlined-epoch` | Weaker, since they no longer reach an outline. The first would now hold even if entries were never synced. The story `..._from_only_what_it_has_synced` guards that instead. |

## The late erasure of seed 7302

It is traced only in part, from the record. One more run of that seed, with the mends above, broke no promise. That does not clear it, since timing differs from run to run.

- It was not held up by `n0`. That node was the last of six to confirm the final step, and alone in only the last sample.
- When the 18 s began, 21 tables had rounds to finish, most of them over 1,500 snapshots behind, on 15 debug nodes with four cores. The first 13 s went into steady progress.
- Then `n1` and `n12`, two holders of one partition, stood still for 4 s on `archived` and `metered` while the rest was idle. Without that pause the deadline would have been met.
- The logs do not say why. A round waits for its uncommitted copies, and a fenced one now waits for an audit, with half a second between tries. A failed check by a peer also costs up to a second, and `n12` had logged one. The build had audits, so they are not ruled out.

It was taken up again later, and did not repeat. Two runs of the seed on a release build, on two cores of a busy machine, took 16.1 and 12.8 s of the 18. Both made steady progress, and no node stood still. The second logged every failed audit, and none fell into the wait.

The record shows more than was first seen. Four tables waited for `n12`, not two, and all were released within a second, each at `n1` no later than at `n12`. So the cause was common to a whole node, while an audit holds up only a shard with a fenced copy. No client had written for 13 s. Two waits are common to a node:

- The file of dictionaries was rewritten only 2 s after a change, whatever the deadline. That broke P32 on an idle cluster, and is [mended](../bugs/replicas/stored-dictionary-delays-an-erasure.md).
- All of a node's plans and compactions take turns, those for its peers too. So its shards end their passes together, and a peer that it checks ends with them. `n12` had been refilled from an empty disk a minute before.

The record cannot tell these apart.

## Leads

- Run that seed on release 0.6.
- After all voters' machines were down, a clock that is behind by just the lost time, to the second, would be believed while another voter is away.
- Two clocks less than a second apart pass for agreed if there is no note to judge them by.
- A note's snapshot is taken to be at most 2 s older than its time. A leader of 0.6 that was paused between the two breaks that.
- The histories' judge still excuses a 400 for a past time beside any wrong clock.
- A worker reports the least progress of all its shards, so one that it keeps after a release may hold up every outline.
- Outlines were tried only together with the manifests above. Nothing here tried a give-up that is sent again beyond the detail, or a restore.
