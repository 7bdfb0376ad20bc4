# Leads of the connectors

Each was run on processes. `bugs/connectors/` and `bugs/intake/` have the entries of those that were mended.

| lead | outcome |
| --- | --- |
| `--create` drops a late postcode's zero, or makes a double of `12E3` | mended |
| a grown file is refused after `DROP COLUMN`, or after `UPDATE` and `SET NOT NULL` | mended with the other alterations |
| after a `DELETE` and a restore, a keyed table refuses its file, and takes its copy | mended: the file adds nothing, and the copy is refused |
| a frozen first gateway holds a load for 680 s | mended: 40 s |
| a listing gets a 410 as rows expire | did not repeat in 288 loads under a retention of 10 s |
| pandas leaves its index out of a Parquet file | mended: refused by name |
| `--repeated-hour` gives both of autumn's hours one instant | as documented. The flag says which hour the file has, and without it the load stops. |
| a Parquet time's zone is ignored for a `DATE` | repeats. An instant fits a `DATE` only at midnight in UTC, so Berlin's midnight is refused, and 19:00 in New York is the next day. |
| UUIDs in Parquet over HTTP | a missing feature, clearly refused |
| Debezium's times in Avro, equal fields under a mapping, `"20260105"` under `--epoch` | mended |
| a tombstone is no dead letter | as documented. [A change was undone](../bugs/connectors/kafka-hides-a-tombstone.md). |
| an empty or blank value, or `[]`, is neither a row nor a dead letter | repeats. Such a record has no rows, and nothing is lost. |
| a browser's resend acts twice at another gateway | as documented: an `INSERT` has no identity |
