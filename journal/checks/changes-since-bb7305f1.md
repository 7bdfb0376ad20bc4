# Check of the changes since `bb7305f1`

A model that wrote none of the code read the changes from `bb7305f1` to `cb1b83f6`, and tried them on running processes beside that release. It used release builds of `1a9b6808`, `fd3a5f4a` and `5fb9ad24`. `zoned_bucket` and the fixes of finds 6 and 9 were tried only on debug builds from just before they were merged. The trials were scripts that are not kept; each find has a case instead, except the fifth and the eighth.

Not read: the queries' interface to the key directories, the catalog's lists, the golden data, the simulation and the scripts of CI.

## Finds

| | how it showed | case | tried again |
| --- | --- | --- | --- |
| 1 | Two-hour spans of 12,000 meters were saved as offsets, since the file's opening had one time. | `inputs/load-takes-a-crowds-spans-for-offsets` | holds |
| 2 | `load` counted a total below a mean, subtotals, and any total once `--skip-last-lines` was given. | `inputs/load-counts-a-footer-of-several-lines` | holds, but see the leads |
| 3 | `--create` made dates of versions such as `2024.1.2`, which `bb7305f1` kept. | `inputs/load-makes-dates-of-versions` | holds |
| 4 | A `CHECK` still converted from UTC to a zone the wrong way. | `users/check-converts-from-utc-the-wrong-way` | holds |
| 5 | With a version column or a lasting view, a batch was confirmed without its late rows. `4673f6b6` was already under way. | none kept | holds |
| 6 | After two rewrites, a refused give-up advised a snapshot that could not be read. | `replicas/give-up-names-a-snapshot-that-is-lost` | holds |
| 7 | A file that was refused for its late rows passed for too old after `finalize` or any `ALTER TABLE`, with exit code 0. | `floors/refused-load-passes-for-too-old`, `upgrades/finalize-makes-a-refused-file-too-old` | holds |
| 8 | A user's view named `restored_…` kept `finalize` from lowering keyed watermarks. | none | holds |
| 9 | After a longer retention, `load` said that 365 rows were there already, of which 31 counted. `bb7305f1` called the rest too old. | `floors/load-says-that-dropped-rows-are-there` | holds |

## What held

| subject | trial |
| --- | --- |
| looks back | 44,000 random ones at six shapes of table, amid retractions, replacements, deletions and updates. Some runs had outages, restarts, `ALTER TABLE` or a rolling upgrade. Each answer equalled the one first given at its snapshot. |
| floors | 3,500 random steps against a model: shorter and longer retentions, replays, retractions, `TRUNCATE`, filled columns, lasting views and a restore. One run differed three times, each by a fault of the model: it forgot that expiry comes in steps, and that a file which was too old has never been saved. |
| owners | 2,175 batches of moving keys through nine nodes, during a rolling upgrade and pauses of the voters. Each key had one row, with its highest version. |
| give-ups | Thirteen kinds of `ALTER TABLE`, with and without a key, and then the loss of the earlier segments. `--predecessors` in a restored table, in one of several partitions, and before `finalize`. `readmit` on two holders, and beside an empty one. |
| versions | Version 10 straight to 12, also amid an erasure. Going back before `finalize`. A wiped voter under the tagged encoding. Backups from either release into the other. |
| `load` | 260 random files across the repeated hour in four zones, also grown, packed, piped and as Parquet. A load that was killed within that hour. 25 kinds of Parquet column. A clean file of 1.2 million rows takes the same CPU time as before, and with a key about a quarter more. |
| tokens | Schemas and `public.*` at old and new gateways, and during a restore, of which such a token sees only the marker. |
| SQL | About 115 failing statements keep their SQLSTATEs once finalized. `time_bucket` agrees between rows, groups, filters and lasting views in seven zones, and through an upgrade. Views and checks with the refused conversion still restore. Portals, `indkey`, binary `COPY` and reserved producers behave as documented. |
| Kafka | Tombstones, deletions and placeholders in JSON, into five kinds of table. Avro was only read. |

## Older tests that were changed

Two cases are weaker, since their subjects became limits in the guarantees: `ledger/replaced-witness-is-not-awaited` and `replicas/unlisted-copy-of-an-outlined-epoch`. Each keeps its former demand under `CONTROL=1`. `replicas/given-up-successor-revives-null-rows` now allows a refusal, and demands more of what follows. The tests of version 10's ways went with that code. The other changed cases, Rust tests and judges are as strict as before, or stricter.

## Leads that were not followed

- In a file of under eight lines, a total below a mean was still counted, which has since been mended. So was a total in the first line with further words in its label, on `1a9b6808`.
- `--predecessors` deletes batches that have copies, by the operator's consent. That is an exception to P49 as it is worded.
- A file that is sorted by its local times as text, and has gaps in the repeated hour, may be given the wrong hour. Its order is that of a sound file.
- A file whose times are all like `00:00-05:00` now needs `--after-dash`, and a column of versions needs `--type`.
- `ts AT TIME ZONE a AT TIME ZONE b` is refused only if `a` is UTC. For a `TIMESTAMP`, other zones differ from PostgreSQL just as much.
- A file that was refused before `finalize` stays refused afterwards, until it gets another name. By reading, a restore may make such a file pass for too old.
- An old gateway stores `--tables '*'` as a table's name, which reaches nothing, and `token list` shows it like all tables.
- Not tried: a ledger that forgets a look-up, over 512 removals, over four million keys in one file, and a fold beside restarts.
