# An independent check of six fixes to SQL

It read 8cacb97e, 6841f27c, 6d21b03d, cdfcd652, 0861d2d3 and 9718c545, and for about 15 minutes compared clusters of one and three nodes with PostgreSQL 15. It found no lost row, and no bug that these commits brought.

## Finds

Release 0.6 has all three.

| name | class | what happens |
| --- | --- | --- |
| `listed-array-is-rounded-before-its-cast` | wrong answer | `ARRAY[total, share]::numeric(20,2)[]` takes a decimal through a double, and loses digits. |
| `array-of-instants-loses-its-offsets` | wrong answer | `array_agg(ts)::text[]` has no `+00`. |
| `cascade-drops-a-view-with-a-reused-alias` | broken promise | After a rename, `CASCADE` drops a view that never read the column, if it uses one alias twice. |

## What held

| part | what was run |
| --- | --- |
| Filled columns | 158 random histories with about 1,700 statements: new types, `USING` over other columns, defaults, NULLs, `UPDATE`, `MERGE` and `DELETE`, with and without keys and transactions. Twenty had batches of 20,000 rows. After the erasures, about 8,000 looks back were right and 7,500 got a 410. Eleven more conversions covered times, booleans, `REAL`, NaN and −0. |
| Restore | Twelve tables with chains of fills took large deletions and updates after a restore, and kept the right rows. All their later looks back got a 410, so none was compared. |
| Comments and indexes | 60 random histories, through new types, renames, drops, `UNDROP` and a restore. |
| Views | 139 random histories of renamed, added and dropped columns, under 46 forms of view. No view changed its meaning. |
| Casts of arrays | 40 sources by 8 types in two zones, numerics, text and binary parameters, a bulk upsert, views and prepared statements. The seven forms that 0.6 could store in a fill kept their values through an upgrade. |
| Lateral subqueries | About 1,800 statements, with writes and shadowed aliases. 605 agreed, and the others were refused. |
| Long texts | 24 queries after each of six kinds of write in a transaction. All agreed with 3 GiB. With 256 MiB, some ran out of memory on texts of 3 MB and more. |
| `READ ONLY` and `"all"` | About 70 statements. No write reached a table that is not temporary. |

## Leads

- `DISCARD TEMP` is refused in a read-only transaction, where PostgreSQL takes it.
- `DEALLOCATE p ALL`, `DISCARD "all"` and `RESET "all"` are taken, where PostgreSQL gives an error. The first two drop every prepared statement.
- A computed text that is cast to plain `NUMERIC[]` is rounded to 16 places. The documents say so only of a double.
- Not reached: faults or rival writers during these writes, gateways of two releases before `finalize`, given-up batches with fills, and renames under views with a barrier or a retention.
