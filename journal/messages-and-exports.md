# Messages and exports load as they come

**The problem.** National hubs send a day's points in one message, often in Protobuf, and contracts arrive as Debezium's events. Portals export a date and a time of day in two columns. Each needed a program in front.

## Kafka

| choice | why |
| --- | --- |
| Records are read into a [staging table](../crates/tallyfold/src/kafka/staging.rs), with a text for each field that a transform reads. | The rules for batches, the logical types and the splitting of bad records then serve every format once. |
| A transform is [planned](../crates/sql/src/formula.rs) as a query, with no clock. | A record must give the same row to every consumer. |
| Protobuf is written out as JSON. | It gets paths, arrays and envelopes for nothing. The library's own JSON leaves an unset field out, which a batch takes for the column's default. |
| A deletion is a row with a mark. | A real one would meet offsets, erasures, the limit of 1,024 removals and `as_of`. |
| A version column must come from `@offset` or `@timestamp`. | A tombstone has no version, and Debezium's `before` may have 0, so the deletion would lose in silence. |
| A missing array is no row only if every field beside it is read. | Otherwise a misspelt `--unnest` would pass over a whole topic. |

The consumer of a debug build read 192,000 rows from a real broker. Each figure is µs of its CPU for a row, in three turns.

| records | |
| --- | --- |
| JSON, one row each, as before | 2.0, 2.0, 2.1 |
| JSON, 96 points each | 3.2, 2.3, 2.5 |
| the same, with times from a transform | 4.5, 2.9, 3.2 |
| Protobuf, 96 points each | 3.7, 4.5, 3.2 |
| Debezium's JSON, a tenth of it deletions | 7.9, 7.5, 6.5 |

Debezium's events are parsed twice, first for their operation. The registry in the tests is a mock. Confluent's own `confluent/…` and `google/type/…` imports are known only if the registry lists them.

## Files

`--join-time` puts a space between two fields before the dialect sees them, so formats, zones and the repeated hour work as for one column. We had guessed that a batch takes `1:15 PM` in a timestamp. It does not, so `load` now respells that.
Half a million rows took 0.73 s of CPU in each of three turns with one column, and 0.98, 1.00 and 0.96 s with two and a name that is left out. A thousand took 0.03 s either way.
An object of a bucket is copied to a temporary file, since Parquet, checksums and the repeated hour all read a file twice.

## Packaging

`promtool` checks the alert rules in CI, on made-up series. `systemd-analyze verify` has read the unit, and a case sends its signals, but systemd has not run it. The Dockerfile has not been built.
A container's limit only lowers `memory_bytes`. To raise it would overcommit the machines on which several nodes share one limit.
