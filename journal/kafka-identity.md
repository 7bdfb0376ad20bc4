# What names a row in `tallyfold kafka`, and where its fields are checked

## The problem

Fourteen bugs of the consumer had two causes. `--envelope` took a row's identity from three places (the value, Debezium's `before` and Kafka's key), and never compared them.
And JSON and Avro each had their own way from fields to columns, with guards that saw only the finished rows.

## Identity

| option | verdict |
| --- | --- |
| Check each source more strictly, and make a dead letter of a deletion that fails | No. The deleted row goes on counting while the consumer ends with 0. |
| Only Kafka's key | It shuts out a table keyed by `(id, ts)` under a source keyed by `id`, which every table with a retention is. |
| Kafka's key, or by a flag only `before` | Chosen. Never both: with `--whole-before` a tombstone is passed over. |

The key is read for inserts too, so a topic that cannot work stops at its first record, and not at its first deletion weeks later.
With `--whole-before` any record may hold a deletion, so on a compacted topic a gap is harmless only within `min.compaction.lag.ms`, or if it is [older than the table's first read](bugs/feeds/kafka-cannot-read-a-compacted-topic-by-before.md).

## Fields

The first plan was to mend the Avro path in place. It needed a second matching of items' fields, a second search for placeholders in lists, and a way round Arrow's unions, which have no nulls of their own.
Instead both formats now give a `Value` to one rewriter, and the walk that checked Avro values reads them too. That removed `arrow-avro`.
Writing Avro out as JSON first, as Protobuf is, would not do: what bytes or a logical type mean depends on the column that they fill.

The consumer read 300,000 records of four fields from a real broker, on a busy machine. Each figure is µs of its CPU for a record, in three alternating turns.
The old binary is a release build and the new one a debug build; plain JSON, whose path is unchanged, shows what that alone costs.

| records | before | after |
| --- | --- | --- |
| JSON as it is | 1.4, 1.3, 1.3 | 2.0, 2.6, 1.9 |
| JSON with a flag | 3.8, 3.1, 3.7 | 5.2, 4.1, 5.4 |
| JSON with `--envelope upsert` | 5.2, 3.4, 3.2 | 5.4, 6.0, 5.2 |
| Avro | 0.9, 1.0, 1.0 | 3.7, 4.4, 4.5 |

Avro was the fastest format, since it was decoded by column, and now costs about what mapped JSON does. The source grew by about 290 lines, for the check of compaction, the keys and Protobuf's built-in imports.
