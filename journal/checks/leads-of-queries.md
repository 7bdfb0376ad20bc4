# Leads of queries, caches, SQL and `verify`

Independent checks left these suspicions. Unless a row says otherwise, each was run on real processes of `80438098`, and SQL beside PostgreSQL 15.
A name with a slash is a case, and has a file in `bugs/`.

## Caches

| lead | tried | outcome |
| --- | --- | --- |
| A stored directory stands for other batches after `accept-loss`. | Ledgers put back under stored directories, with and without the gateways' witnesses, and then other meters under the same snapshots. Distinct counts, a view, groups and 500 lookups at three gateways. | did not repeat |
| A dictionary keeps a key's witness in a given-up batch. | The same queries after a give-up, and after the batches were sent again. Twice. | did not repeat |
| A cut of no credit passes for uncut. | A unit test. On processes, 60 batches of over 1,000 values with 30 deletions kept the bound after the fix. | mended: caches/cut-of-no-credit-passes-for-uncut |
| Sketches at millions of values, estimates under deltas, caches across a restore, damaged checkpoints, the columns' promises | On `9384d51c`: a view and a cached query over 6 million rows at three gateways, through appends, deletions, a purge and a restore, and a flipped bit in each of 14 files of summaries. | held: sums were exact, and of 270 estimates the worst missed by 0.77% and by 0.49% of rank |
| Cuts between a hub and its subscribers | On `9384d51c`: 12 clients of one query at three gateways, beside a feed and 12 one-way cuts. Nothing shows which refreshes were shared. | all 31,929 answers had the rows of their snapshots |
| The sizes of groups come from a sample. | A text of 1 MB for one meter in 200. | mended: queries/rare-long-text-evades-the-sample |

## Sessions, partial answers and streams

| lead | tried | outcome |
| --- | --- | --- |
| Rewritten rows leave a session's partitions. | `UPDATE` and `ALTER`, and then a dead partition. | mended: record/session-loses-rewritten-rows |
| A complete answer covers partitions that it did not ask. | One healthy district, and then a partial total, which was refused. | a safe refusal, now documented |
| `times` in `missing` are too wide. | After an expiry, and in a look back. | mended: record/missing-times-are-too-wide |
| A partial `PartitionedJoin` blames all partitions. | 3.3 million customers, and one partition dead. | mended: record/partial-join-blames-healthy-partitions |
| A retraction takes effect and gets a 404. | See [the leads of expiry](leads-of-expiry.md). | did not repeat |
| `given_up` says `rows` for a keyed table. | Only read. It counts the rows of the lost batches, superseded or not. | unchanged |
| Any rise of a watermark breaks an export off. | A cursor over the newest rows. | mended: record/export-ends-at-an-unrelated-expiry |
| Each rise restarts running queries. | 16 queries of 4 to 12 s under a retention of 5 s. Nine never ended; with the fix and fewer rows, three did not, all over expiring rows. | mended: record/long-query-over-expiring-rows-never-ends |
| A stored side keeps a stale `erased`. | Only in one process: `joins::a_streamed_join_ends_once_its_side_is_erased`. | mended with the export |
| An export ends with "a directory has been given up". | Only read. A stream now pins its directories, which has no test of its own. | mended with the export |
| A partial look back is refused, since a partition "has erased rows". | 1,200 look backs that do not wait, beside 20 deletions and their erasures. | did not repeat |
| A look back at a table that was still empty gets a 410. | It is twice in the record of history seed 810005, where no removal spans its second. The same 1,200 look backs had its texts, and the seed passed in 216 s on later code. A `TRUNCATE` gave that refusal every time. | [mended](../bugs/pairs/erasure-bars-an-empty-table.md) |
| A partial look back differs from its recomputation. | On `02dc40cf`, with an expiry between the answer and the fetch of its parts. | the supposed cause repeats, and is mended: [query/partial-look-back-differs](../bugs/query/partial-look-back-differs.md) |
| A broken CSV stream is valid. | On `9384d51c`, a gateway was killed in the middle of an export. | the client is told of the missing chunk; http.md is corrected |
| The fetch of an expired batch is a 404. | It is a 410 at a snapshot that had it. | as documented |
| A duplicate's `expired_rows` has rows that were saved. | A keyed batch was sent again after one row had expired, and got 1. | repeats; it counts the rows that are too old by now |

## Memory and shares

| lead | tried | outcome |
| --- | --- | --- |
| Keys with a long common prefix | 400,000 texts in 256 MiB. | mended: queries/long-common-prefix-gets-a-413, and queries/few-long-texts-cannot-be-counted; open: queries/very-long-prefix-gets-a-413 |
| A `LIMIT` of millions over groups; two sorts in a sandbox | Both got a 413 in 256 MiB. | mended: [sorts at the gateway](../bugs/queries/sorts-at-the-gateway-cannot-spill.md) |
| Failing disks under spills, secure clusters | On `9384d51c`: a shuffle and a sort of 600,000 rows over TLS, with the folder for spills full on two nodes, and then on all six. | right answers, then a 503 that names the cause, and right again once there was space |
| A greedy statement passes the memory. | Its statement, 60 times. | mended: safety/greedy-statement-passes-the-memory, and on the way queries/waiting-sandboxes-keep-their-memory |
| Messages and the ledger's cache are in no budget. | On `9384d51c`: 200 clients at once with large groups, rows and joins on nine nodes of 256 MiB, whose gateway was paused again and again. The cache has a fixed 16 MiB. | held: the peak was 293 MiB, where P51 allows 320 |
| A sort of short rows among long ones | 600,000 rows with texts of 300 to 4,000 bytes, in 256 MiB. | mended: sql/wide-rows-fill-a-sorts-memory |
| A failed statement's value reaches the log. | Ten kinds of quotes at the level `debug`, on `9384d51c`. Five let it through. | mended: [constants in the log](../bugs/sql/constants-in-the-log.md) |
| Two tokens take all shares. | Cursors of two limited tokens. | mended: safety/two-tokens-take-all-shares |
| A value in double quotes reaches the log. | `introspection::no_constant_of_a_statement_reaches_a_log`, after the fix. | mended: [constants in the log](../bugs/sql/constants-in-the-log.md) |

## SQL

| lead | tried | outcome |
| --- | --- | --- |
| `LATERAL … LIMIT` in a recursive term | An inner and a left join by `BETWEEN`. | did not repeat |
| A rounded mean's text has no zeros. | Concatenation, a cast and `concat`. | mended: sql/rounded-mean-loses-its-zeros |
| A recursion that halves keeps its scale. | 1e-16 for 8.5e-22 in round 70. | as documented for quotients; a fix was worse, and is undone: sql/recursion-drops-a-declared-decimal |
| A subquery with a `LATERAL` passes for correlated. | Four forms, of which two were refused. | mended: sql/subquery-with-a-lateral-passes-for-correlated |
| A `ROWS` frame that starts after its end | It is refused. | a missing feature, now listed |
| `age` in Havana | Equal in 2024. It differs from November 2026, where the two have different rules for that zone. | no bug |
| `TIME '24:00'` in Arrow | The answer has 86,400,000,000 µs, which pyarrow wraps. | no bug |
| `CREATE TABLE AS` stores a wall-clock time as an instant. | It does in UTC. A refusal would stop every model that stores local hours. | as documented |
| JDBC's zone is ignored. | On `9384d51c`, driver 42.7.7 in Tokyo. Instants were right, and days were UTC's until `SET TIME ZONE`. | as documented |
| A plain `NUMERIC` has 16 places as text. | It has. | as documented |
| `convalidated` of no rows is a text. | Three gateways of two clusters. | did not repeat |
| Times in a prepared quoted array | Seven forms. | mended: [known/prepared-time-follows-a-later-zone](../bugs/known/prepared-time-follows-a-later-zone.md) |
| The square of a stored sum overflows. | It does from 1e18. With 16 places it would from 1e22, and every such product would silently lose four. As a numeric it would be answered as a double. | open: users/square-of-a-stored-sum-overflows |

## `verify`, restores and upgrades

| lead | tried | outcome |
| --- | --- | --- |
| `verify` exits with 1 on what it cannot check, and with 0 on a view without its history. | A subquery in `ORDER BY`, and after the fix a relay that takes the history out. | mended: operator/verify-judges-what-it-cannot-check |
| `verify` calls an answer wrong if rows expire meanwhile. | Only read. The fetch is a 410 by now. | it exits with 3 |
| `verify` of a table called `..` | A 404. | mended: operator/verify-cannot-name-a-table-of-dots |
| Two indexes called `t_pkey` | A restore beside a renamed table. | open: operator/restore-doubles-a-keys-index |
| Waiting `DELETE`s of two numberings | See [the leads of operations](leads-of-operations.md). Through `02dc40cf` instead, the rows that it had revived stayed. | mended where the folder still shows which release wrote it |
| The upgrade moves a joined view's days. | Its script in `upgrades/`. | [now refused](../bugs/operator/upgrade-moves-a-joined-views-days.md), since the zone was never stored |
| The upgrade changes `time_bucket`, and makes some replays a 409. | Not run. Both changes are in `02dc40cf` already, so no upgrade from there meets them, and a stored text does not say which release wrote it. | an upgrade step from `febcaf38` |

## From the second checks

These were run on `9384d51c`.

| lead | tried | outcome |
| --- | --- | --- |
| A count over a join gets a 503 at an expiry. | Joins, copies and updates beside a retention of 5 s. | mended: record/expiry-fails-a-query-before-its-first-row |
| `may_have_trimmed` forgets an erased trim. | Partial answers after erased trims, in tables that expire by row, by key and by batch. | did not repeat: a trim takes rows only from the first two, which always say `rows_at_most`, and no `ALTER` changes the kind |
| `336e427d`, `149e7a76` and the checkpoint's warning were only read. | Their cases. An upgrade from `02dc40cf`, `finalize` and a restart of all nodes. | they hold, and no log called a checkpoint damaged |
| Whether every 410 after a loss is needed | Looks back to before the lost batch, and at earlier and later times. | only the one that needed the batch got it |
| A spilled sort outlives a killed gateway. | An ordered export that was seen to spill, a kill, and a `TRUNCATE` that was erased 3 s later. | no folder had a row. The file has no name, and was closed 18 s after that |
| After a whole `UPDATE`, a given-up batch passes for a duplicate. | Updates of 1 and of 70,000 rows after the give-up. | did not repeat: a 409 without a key, and saved anew with one |
| `as_of` on a lasting view gets a 410 under `ROLLUP`. | It did, and under a union and a subquery. | mended: retention/rollup-bars-a-look-back-at-a-view |
| Slow 404s for retractions | See [the leads of expiry](leads-of-expiry.md). Not run again. | did not repeat there |
| `cohorts` walks every step. | Updates of a year of future days under a retention of a minute. | only speed: 0.04 s for one row, and 0.2 s for all |
| A transaction's rows are not tried on a view that was made while it was open. | 900,000 rows that divide by zero were committed. | as documented for rows that are older than the view: they stay, and `problems` says why |
| A divided fold under changing leaders | After [its fix](../bugs/retention/long-fold-is-begun-again.md): 3 million rows under three views in 256 MiB, with a new leader every 9 s. | it ended after 109 s, and each view had every row |
