# Fourth check of the last mends

An independent check read `28a5ed70`, `f6e443d9`, `3762769b`, `253bddc9` and `34ed2d0c`, and tried a release build of the last for a quarter of an hour.

## Tried

- **Growing files.** On six nodes, 180 tables (seeds 1 and 3), some of them keyed, each got a file that was loaded at random lengths, also within a line. Rows were deleted in between. Then random shards were destroyed and given up, and the files were loaded to their ends. 164 broke no check, 11 stopped at [a given-up claim](../bugs/connectors/load-stops-at-a-given-up-mark.md), and 5 showed finds. No row was doubled. A refusal was allowed wherever one of the file's own rows had been deleted. Seed 2, with 200 tables, did not end in its 80 seconds and was not judged.
- **Lists of `pg_index`, and `search_path`.** 127 statements, beside PostgreSQL.

No node was paused or cut off, and none was killed during a load.

## Finds

`02dc40cf` fails these cases too.

- [A file that began as one line without its break gets a deleted row back after a give-up](../bugs/connectors/load-forgets-a-file-that-began-as-one-line.md).
- [Such a file is refused once its first row has expired](../bugs/connectors/load-stops-when-a-lone-first-line-expires.md).
- [`load` stops if the mark of half a line is given up](../bugs/connectors/load-stops-at-a-given-up-open-line.md).
- [After a deletion, it also stops if that line is given up too](../bugs/connectors/load-stops-at-a-taken-open-mark.md). `34ed2d0c` brought this back.
- [A slice that is called `indkey` counts from 0](../bugs/clients/slice-of-a-key-counts-from-zero.md).

Three known bugs got cases that are expected to fail: `replicas/restored-table-gives-a-resent-batch-other-values`, `replicas/advised-resend-doubles-updated-rows` and `connectors/load-stops-at-a-given-up-claim`. The first shows with a passed name, and did not with a retyped column.

## Leads

Seen once, and without a case:

- `indkey::text` is `{3,2}`, not `3 2`, so `string_to_array(indkey::text, ' ')` has one element.
- `indclass[0]` and `indcollation[0]` are NULL.
- `SHOW search_path` drops the quotes of `"$user"`, `"user"` and `"2024"`. It shows `"a,b"` as two schemas, and `"default"` as `public`.
- `current_schema()` is unknown in a query over a user's table.

Not tried: such files after a restore or with lost manifests, and two loads at once after a give-up.
