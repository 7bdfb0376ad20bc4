# All cases, and the runs after the last fixes

These are release builds, on a machine that ran other checks beside them.

| build | check | outcome |
| --- | --- | --- |
| `fd3a5f4a` | all 957 cases that are not open, at a load of 100 to 200 | 954 held; see below |
| `5fb9ad24` | 37 new or changed cases that CI runs, 20 times each | all held |
| `5fb9ad24` | `history.py --seed 990003 --seconds 200` | nothing broke, P32 included |
| `5fb9ad24` | `_record.py 661005 120`, three times | held |
| `f42ef69f` | all 968 cases that are not open | all held |
| `f42ef69f` | the six open cases in `cases/` | each showed |
| `f42ef69f` | 16 upgrade cases from `bb7305f1`, and 15 from `02dc40cf` | all held |
| `f42ef69f` | the rolling upgrade from `bb7305f1`, with `REAL_RELEASE=1` | held: 9,766 requests over 15 restarts, of which the longest took 0.75 s |
| `f42ef69f` | `_main_job.py 771001 120`; `differ.py` | held; 2,884 statements agreed |

`.ci/run` passed on `f42ef69f` in 826 s, with its libraries built already. `.ci/nightly` has not run whole.

## The three that failed

- `replicas/lost-part-counts-in-its-successor` failed in its setup, and did so in CI too. Its keys are split by chance, and one part's log had about 63,500 bytes, just under the size that is flushed at once. Its values no longer compress.
- `txn/sessions-leave-nothing-behind` met [an older race](../bugs/txn/listing-fails-for-a-purged-table.md), which is mended.
- `pairs/erasure-outlasts-a-short-deadline` took 3.1 s for its 3. It missed that under load on `bb7305f1` too. An erasure now also waits for each partition's report, and what that adds was not timed.

The history and the record are the seeds that [had broken on earlier builds](record-since-bb7305f1.md). That they hold now does not prove the causes that were guessed there.

## A changed audit

The simulation now [sets the time after a blackout](../bugs/tests/expiry-audit-after-a-blackout.md). It was read by a model that did not write it. Its limits and draws are the same, and it takes the step that the manual prescribes. In a run with a blackout, it no longer bounds how far the ledger's time has fallen behind.
