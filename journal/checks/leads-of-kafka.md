# The leads on `tallyfold kafka`

An independent check of the connectors left these leads. Each that may give a wrong value was sent to a real broker, and read by release 0.6 and by the mended consumer.
Most have tests in `kafka/decoder/mapping_tests.rs`.

| lead | release 0.6 | now |
| --- | --- | --- |
| With Debezium, `--field x=source.ts_ms` is sought within `after`. | NULL, without a word | The record is bad, and says that the field lies outside `after`. |
| A record has a field like its `--deleted-column`, with `--ignore-extra-fields`. | `true` saved as false | It is kept. |
| A map in Connect's envelope has decimals. | the Base64 `"1234"` saved as 1234 | It is decoded. |
| A member of a proto2 `oneof` has a default, and another is set. | the default | NULL |
| A proto2 message has an extension. | dropped | It is a field like any other. |
| With `--field id=@key`, a deletion's `before` is null. | a dead letter, and the row counts | The row is deleted. |
| A `CHECK` refuses a deletion's row. | a dead letter, and the row counts | The consumer stops. |
| A `--field` of an outer level is absent from a message of 12,000 points. | 6.1 s | 0.2 s |

Sixteen Avro types were also read into eight types of column and into a transform, by both binaries. That found three slips of the new reader, which were mended: a UUID kept its capitals,
a timestamp filled a numeric column with its count, and it was cut short to fill a `DATE`. What remains is that logical types may fill a `TEXT` column, and that half a second is `.5` there, and no longer `.500`.

Not tried, since none gives a wrong value in a table:

- The comparison of a partition's last batch left tombstones out, and so could stop without need. It reads them now.
- A registry's replica that lags may make a dead letter of a good record.
- Expired rows are counted as records in the metrics, which is far off with `--unnest`.
- A link to the brokers below 3.5 Mbit/s may never deliver a fetch.
- An unknown value of a Protobuf enum, and `edition = "2023"`, make records bad.
