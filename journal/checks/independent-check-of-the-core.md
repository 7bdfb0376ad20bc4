# An independent check of the core

It covered batches, keys, snapshots, caches, retention, lasting views, erasure and the ledger, on a release build of `b112eaa9`.

## What broke

Each case showed in 2 runs of 2, and held with `CONTROL=1`.

| bug | class | it takes |
| --- | --- | --- |
| [retention/moved-key-counts-twice-in-a-view](../bugs/retention/moved-key-counts-twice-in-a-view.md) | wrong answer | plain use; new since `02dc40cf` |
| [retention/lasting-view-rounds-a-mean-wrongly](../bugs/retention/lasting-view-rounds-a-mean-wrongly.md) | wrong answer | plain use |
| [retention/own-update-counts-twice-in-a-view](../bugs/retention/own-update-counts-twice-in-a-view.md) | wrong answer | unusual use |
| [keys/resent-batch-revives-a-deleted-meter](../bugs/keys/resent-batch-revives-a-deleted-meter.md) | wrong answer | several faults |
| [replicas/full-disks-stop-expiry-for-good](../bugs/replicas/full-disks-stop-expiry-for-good.md) | crash or hang | one fault |
| [retention/failed-fold-keeps-erased-values](../bugs/retention/failed-fold-keeps-erased-values.md) | broken promise | one fault |
| [keys/erased-meter-keeps-its-expired-rows](../bugs/keys/erased-meter-keeps-its-expired-rows.md) | broken promise | plain use |
| [retention/purged-view-returns-with-its-table](../bugs/retention/purged-view-returns-with-its-table.md) | broken promise | unusual use |

Both cases under `keys` concern rows that the `DELETE` matched but did not count. They demand of a keyed table what one without a key does.

## Runs

| script | faults | answers | result |
| --- | --- | --- | --- |
| `history.py --seed 930001 --nodes 6` | 39 | 23,141 | P26 broke: one gateway refused 8 queries that asked to wait, as in known/cut-off-gateway-does-not-wait. All else that was judged held. |
| `record/_record.py 61 240` | its usual ones | 19,173 | Only history/fetch-drops-rows-expired-since. |
| `replicas/_lasting.py 1 240` | 4 | 153 | A deleted key stayed in a view, as in the first bug above. |
| `YOUNG=1 _lasting.py 2 300` | 29 | 1,212 | held |
| `YOUNG=1 LEDGER=1 _lasting.py 3 300 3 calls,calls,power,full` | 27 | 1,098 | held |
| `YOUNG=1 _lasting.py 4 200 6` | 19 | 807 | held |
| `replicas/_storm.py 31 150 3 destroy,forget,power,rot` | 5, with two accepted losses | 1,074 | held |
| `caches/_estimates.py 1 110` | none | 14,520 values | None missed its bound. The worst distinct count used 73% of it, and the worst rank 52%. |
| `retention/_views.py`, seeds 1, 2 and 5 | none | 10,779 | held |
| the same, seeds 3 and 4 | none | over 4,000 | A few deviations differed in their last digits, which led to the second bug above. |

`YOUNG=1` steers around the first bug. `_views.py` grew between its runs. Two runs of its seed 3 ended in flaws of the script, and one of seed 5 was stopped after 90 s.

## Also tried, and held

- Reads that hung for 45 s on the leader's shards: no save, query, update or fetch at another gateway took over 0.2 s.
- A `DELETE`, retraction or `TRUNCATE` whose rows expired before their erasure, in three kinds of table: no folder that was searched had them.
- Failed copies in a partition where the table has no batch were erased too.
- Lasting views through renames, swapped columns, `DROP` and `UNDROP`, joins, `SERIALIZABLE`, other zones, the years 1 and 9999, 24 spellings of a bucket, and `DELETE` by many kinds of key.
- A fold of 250,000 groups in 256 MiB, and a lasting view of 3 million groups.
- `given_up` was named by 18 kinds of statement on both protocols.
- Three disks replaced in turn during a fold lost no state. Two more runs were not judged: one fold ended too soon, and a very costly one had not ended after 400 s on a busy machine.

## Leads

- A view by `date_trunc('month', ts - interval '6 hours')` has no bucket in the sense of crates/sql/src/state_tables/layout.rs. Under a finite retention, its group lost early rows and kept later ones. sql.md can be read to allow that.
- After the fold of 250,000 groups, a sum over their exact medians got a 413, though it had been answered before. It was seen once.
- A retraction may take effect and get a 404, if its batch expires at once. Pausing its gateway did not show that in three runs.
- From reading, a fold holds its gateway's fence (`begin_run`), so a long one may delay other tables' erasures.
- Not tried: lasting views across `accept-loss`, the leads about `readmit`, twins after an erasure and parity, claims without rows, and regions.
