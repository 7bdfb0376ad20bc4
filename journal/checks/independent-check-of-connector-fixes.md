# An independent check of the connectors' fixes

It ran builds of `8a973615` and `212d66af` beside `02dc40cf`, with a real Kafka broker.

## What broke

| bug | kind |
| --- | --- |
| connectors/load-reads-a-folder-by-its-file | regression, wrong answer; its case holds on `212d66af` |
| connectors/load-doubles-what-it-now-reads-otherwise | regression across the upgrade, doubled rows |
| connectors/load-doubles-a-keyed-half-line | hole in a fix, wrong answer |
| connectors/load-stuck-at-a-rewritten-half-line | hole in a fix, a file is refused on every run |
| intake/kafka-takes-compaction-for-a-loss | regression, the consumer stops |

## What held

- **Decoders.** 1,896 Parquet and Arrow bodies from PyArrow, Polars, DuckDB, fastparquet and nanoarrow got the same status, row count or error from both releases, and no panic. Their values were not compared.
- **`load` and `ALTER TABLE`.** 348 random sequences of growing, altering and copying a file doubled nothing, nor did 61 with restores. Half began with the `load` of `02dc40cf`. Three ended in a right refusal, of a missing `NOT NULL` column.
- **Half-loaded files.** Three of 600,000 rows, whose `load` of `02dc40cf` was killed, were completed exactly by two loads at once after an alteration. Four pipes that it had loaded were recognised.
- **Kafka under faults.** Two consumers read 28,879 records into three nodes, through 9 node kills, 5 pauses, 13 consumer kills, 9 broker restarts and 21 attempted alterations. Each record was a row or a dead letter once, and none had a stale default or lacked an added column.
- **Fingerprints.** Cleaned tombstones, `LogAppendTime`, transactions, retention and an offset of `02dc40cf` raised no false alarm. A broker put back from a copy was noticed by a running consumer, in a compacted topic, and behind an aborted transaction.

## Other differences from `02dc40cf`

- An Avro `fixed` of 16 bytes that holds a UUID, but has no logical type, is now a bad record. No flag reads it as before.
- `--create` refuses `1e16` among decimals, and advises only `TEXT`.
- Titles such as `Exported,2026-01-05` needed `--skip-lines` on `8a973615`.
- Against a gateway of `02dc40cf`, which lists no alterations, the new `load` still doubles a rotated file after a change of type.

## Failed runs

Three scripts failed by their own faults (two unknown types, one taken folder name), and were mended. One hung around a broker's restart, probably in its Kafka client. Those steps ended in a second script.

## Replaced tests

`kafka-loses-an-old-dead-letter`, `kafka-saves-malformed-avro`, `kafka-stops-at-a-recursive-schema`, `duplicate-hides-unsaved-rows` and `mutated_bodies_give_rows_or_a_refusal` are stricter. `kafka-ignores-the-append-time` is weaker: it accepts a refusal at offset 0, so it checks P55 but no longer D50.

## Leads

- A `request_id` is known to one gateway only: the same `INSERT` was refused at the first, and ran again at a second. Behind a load balancer a browser's resend may so act twice. No browser was run.
- The shell's fix, `9afd48a9` and `60dfe4ea` were read, but not tested.
- Not tried: Kafka's defaults before `finalize`, a cluster of both releases, and dead letters while retention advances.
