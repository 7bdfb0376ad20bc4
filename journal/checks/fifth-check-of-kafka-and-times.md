# The fifth check: `kafka`, and times on their way out

Somebody who did not write them read 6302edff, b599f8c4, c1d3b3af and a7d87ff2, and tried them for about a quarter of an hour on a debug build, with a real broker and mostly one node.

## What ran

- About 40 small topics were read by release 0.6 and by the new consumer, and the tables were compared. They varied the form of keys, versions, Debezium's events, `--unnest`, transforms and Protobuf's imports.
- More than 70 Avro values were read by both into ten kinds of column, with `--epoch`, and through a transform. No ordinary value was misread or newly refused. Newly bad are a decimal of no bytes, and a number whose logical type stands on the wrong kind of integer, which Avro says to ignore.
- A row and its tombstone of the same millisecond were sent in both orders for 300 keys, and the later one always won.
- For 165 s, 50,000 changes went in transactions, some aborted, to three topics of three partitions, two of them compacted all the while. They were read with `--envelope upsert` and with `--whole-before`. Consumers were killed 124 times, and one of three nodes every 40 s. One consumer ran throughout, past its topic's `delete.retention.ms`. None stopped, and each table equalled the source.
- About 40 statements with times were asked as JSON, CSV and Arrow, and over PostgreSQL's protocol, and the queries among them were verified. JSON, Arrow and that protocol always agreed on a time's kind, also in views, `RETURNING`, arrays and records. CSV was only seen to arrive whole. The shell showed both kinds rightly, and an export in Arrow was taken back as a batch.
- JDBC 42.7.7 ran the same program against PostgreSQL and Tallyfold in three zones, with seven kinds of parameter, `COPY`, `RESET ALL` and `DISCARD ALL`. Of 108 lines only three differed: a `CHECK` on a time is refused. That is the known users/check-is-refused-outside-utc, but it now meets every JDBC client outside UTC without any `SET`.
- Of 28 names of zones, only `SystemV/EST5EDT` was refused at the start of a session. About 20 calls of `set_config` showed only one slip, which is among the leads.

## What was found

Each has a case that fails, and that holds without its trigger.

| bug | class | in 0.6 |
| --- | --- | --- |
| kafka-gives-a-plain-key-to-another-field | wrong answer | no |
| kafka-fills-a-column-from-an-items-namesake | wrong answer | no |
| kafka-puts-a-flattened-deletion-aside | wrong answer | yes |
| kafka-keeps-the-old-key-of-a-bad-update | wrong answer | yes |
| kafka-deletes-a-key-of-the-tombstones-time | wrong answer | yes |
| kafka-cannot-read-a-compacted-topic-by-before | broken promise | no |
| kafka-takes-a-commit-for-a-purge-after-the-upgrade | broken promise | no |
| kafka-has-no-version-under-the-brokers-time | broken promise | no |
| kafka-has-no-way-in-for-two-versions-of-an-import | broken promise | no |
| kafka-has-no-way-in-for-avro-keys-beside-json | broken promise | no |
| verify-takes-a-wall-clock-for-an-instant | broken promise | it had no kinds |

## The replaced tests

They were judged by reading, and were not run.

- **tests/kafka/messages.py** is as strict, but for what was decided: dead letters have become stops. Two things should be tightened. The tombstone with the key `two`, which does not fit its column, is no longer sent. And the three new stops are checked only by `offset 13: `, not by their reasons.
- **kafka/decoder/tests.rs** is as strict. A path through a map or a union's record is now read instead of refused, its value is checked, and a union's branch without fields is still refused.
- **The test of an Avro decimal** has the same eight schemas and outcomes, but is a little weaker. It rounds through a double to two places, and no longer puts the value into a column. It should compare the text itself. On the real system six decimals of different scales gave the same as in 0.6, but for the one without bytes.
- **The JDBC greeting** is as strict, with the decided outcome, and adds Java's spelling of an offset. The greeting with `ISO, MDY` is gone, as is the branch that told it apart.
- **verify/src/tests.rs** is as strict for wall-clock times. But these two tests no longer have any instant, so a `Z` after seven decimals or after a year of five digits is untested there. Both should get a `TIMESTAMPTZ` beside the `TIMESTAMP`. The real `verify` does still reject an instant with a seventh decimal.
- **queries/random/verdict.rs** is as strict as before. It trims the `Z` of both kinds, so it would not notice the mended bug's return.
- **`a_checkpoint_of_an_earlier_format_is_ignored`** is stricter. The old file lacked its hash, so it proved nothing about the format. The new one is well formed, and is read under the present format.

## Leads

- `--transform 'ts=a::timestamp'` drops the text's offset in silence, as PostgreSQL's cast does, although a column that is declared `TIMESTAMP` keeps it.
- Under `--unnest`, an item's field now fills its column where 0.6 left the default, and with `--ignore-extra-fields` one that is called like an outer field now makes its record bad. CHANGELOG.md should say both.
- A column of the primary key that only has a default now stops `--envelope`. A constant `--transform` gets it in, which the manual does not say.
- A `confluent.type.Decimal` whose bytes are empty is bad, and is called out of range.
- `set_config('search_path', '"a,b"', false)` gives two schemas.
- By the code, the check of compaction trusts the topic's present settings, so raising `delete.retention.ms` after a purge hides that purge. It also takes a new `--name` for an empty table.
- The console and a cluster of both releases were not tried.
