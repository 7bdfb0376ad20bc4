# A third check of the fixes to queries and erasure

An independent check ran `4e6de9a2` as real processes, and compared it with `02dc40cf`. Later commits were not run.

## What broke

- [A transaction misreads its own long texts](../bugs/queries/own-long-text-misses-its-stand-in.md), since `aa30d05f`. The case broke in 2 runs of 2. Its control held, and so did three earlier builds.
- [A replacement hides an outranked version from a large `DELETE`](../bugs/writes/replacement-hides-an-outranked-version.md). The case broke in 2 runs of 2, and on `02dc40cf`. Its control held.
- Since `a0799a46`, `pg_catalog.current_date` and the like are unknown columns. A view that `02dc40cf` stored with that spelling fails after the upgrade. It has no case, and `84338172` mends it.

## What held

| what | runs |
| --- | --- |
| Random looks back past erasures, truncations and retractions, at tables and lasting views | Three runs, two of them with 49 kills and pauses in all. All 8,004 answers equalled the first ones. Another 13,796 got a 410, 4 a 503, and 1,056 no reply under faults. Whether each 410 was needed was not judged. |
| Filters with `AND`, `OR` and NULL | 2,066 answers equalled DuckDB's. |
| An open write beside an erased removal, also with NULL times | Of 108 transactions, 11 committed. None of those shared a row with its rival. |
| A keyed `DELETE` beside late versions | 48 variants of up to 70,000 keys, and 8 of up to 2.4 million. A steady feed starved none. |
| Long texts outside a transaction, also as parameters | 746 random and 108 written queries equalled DuckDB's. In a transaction 34 of the 108 failed, which led to the first find. |
| The times that a partial look back lacks | None of 300 was too narrow. |
| A partial join of large tables, with a partition paused and then killed | It lacked only that partition, and was exact over the rest. |
| Groups with prefixes of mixed lengths, in 256 MiB | Three queries were exact. |
| `INSERT … SELECT`, `MERGE` and `CREATE TABLE AS` from rows that expire or are erased | All 297 copied whole batches once. How many had to begin again is not known. |
| Columns named like functions | No large `DELETE` took other rows. On `02dc40cf` 15 spellings did. |
| Looks back through an upgrade, a restart and a wiped disk | None hung or was wrong. |
| Nine zones at login | Eight were taken, and `Z` was refused. |
| Sixteen cursors in a session | They work. The first runs failed on documented limits: 16 cursors, and a timeout that runs until the last row. |
| Six of the fixes' own cases | All held. |

## Replaced demands

None is listed for these fixes. `028e9b53` made two tests stricter, which had been expected to fail.

## Leads

- `unlisted_times` widens a retraction's search to all earlier times. It may then meet untraced updates of other batches, and give a needless 409.
- A session that passes through an older gateway probably loses its first snapshot.
- A driver that sends its machine's zone unasked, with `client_encoding` spelled `utf8`, now gets that zone. No such driver was run.
- A write that reads the transaction's own long texts may store the wrong ones. It does not since `bd2f95e1`: writes/write-stores-another-long-text.
- `3c7e27b1` and `d072f798` were only read. The first now has a unit test in `query/src/worker/pins.rs`.
