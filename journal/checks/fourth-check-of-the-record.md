# Fourth check of the record

An independent check of why `record/_record.py` ended broken. It found no loss and no wrong answer.

## Find

`record/restarting-worker-stops-expiry.py` (P33): a table with a lasting view does not expire while one replica restarts more often than a fold takes. Each start renews the partition's epoch, so the ledger refuses the whole step. On `253bddc9`, 600,000 rows stayed for 101 s and 24 restarts. With that worker left down they went in 28 s. `02dc40cf` has it too.

## Where the judge was wrong

- `missing` and `given_up` counted an `UPDATE` without a key as one batch. The judge now demands one for each first batch, with its name and rows.
- A `DELETE` also takes outranked versions that arrive before its commit, as sql.md says. Giving such a row an equal version in the record broke 26 answers.

All 18 planted errors, six of them new, are caught at three places each.

## What was tried

| Commit | Seed | Seconds | Answers | Result |
|---|---|---|---|---|
| `48ab8519` | 41002 | 200 | 20,494 | holds |
| `48ab8519` | 41002, more give-ups | 150 | 10,590 | holds |
| `3762769b` | 42027, 42211, two tables without keys | 150 each | 20,463 | holds |
| `253bddc9` | 41002 | 200 | 11,520 | broken by the first lead |
| `34ed2d0c` | 41002 | 100 | | holds |

## Leads

- The judge learns only from listings that a given-up batch was saved again. One such batch expired while its table was hidden, which broke P3, P4 and P13. With its line added by hand, P3, P4 and the view's complete answers hold. The judge should use the reply too.
- The earlier break of D38 and P33 did not recur, and its record is gone. Its log shows that the disputed row counted, so `expired_rows` was right. One updated row that the old judge misplaced would explain both, but that is not proven.
- Listings of earlier snapshots are not judged for the batches of statements.
- Updates of rows from an `INSERT` are rare or absent in these records.
