# The fifth check of `load`, gap filling and barriers

Somebody who wrote none of these repairs tried them at 6387e6ee, on running processes, beside release 0.6 (f9352a16).
Gap filling, `time_bucket` and the barriers held. `load` has nine bugs, of which seven are new with its repair. No node was killed under load in this check.

## What ran

- About 230 files and pipes were loaded by both releases, and the outcomes were compared. The nights of autumn were checked against their true instants, forwards and backwards, with and without keys, gaps and flags. The other files had zones, abbreviations, spans, totals, long numbers and headers alone.
- Files were loaded again after updates, deletions, alterations, expiry, a longer retention and a restore. Nine spellings of tables' names were tried.
- Parquet with a night, also in INT96, and two loads that were killed and resumed within the night, gave the true instants. Fourteen materialized views with named arguments were read before and after an upgrade.
- About 100 statements with gap filling or named arguments were read by hand, and most were compared with 0.6. They had joins, windows, `HAVING`, subqueries, NULL times, parameters, and prepared statements across changes of the zone. None gave a wrong value. PostgreSQL was not asked.
- 727 random gap fills around changes of the clocks in seven zones, on three nodes, equalled a recomputation from the buckets of `time_bucket`, with `locf` and `interpolate`.
- A fill of 10 million rows is answered. One of 52 million gets a 413 under 1 GiB, as in 0.6, and the node stays up.
- 90 barrier views of 30 shapes, each with a computed column that fails on another supplier's row, were read in 17 ways on three nodes. None of the 1,530 queries failed, so none told of such a row by an error. The same script makes 0.6 fail.

## What was found

| bug | class | in 0.6 | how it shows |
| --- | --- | --- | --- |
| load-swaps-a-night-for-one-gap | wrong answer | no | With `--repeated-hour`, one missing reading swaps both hours of every meter in a file that runs the other way. |
| load-splits-a-shared-time-between-hours | wrong answer | no | A time of receipt that two rows of a meter share gets two instants. If three share it, no flag gets the file in rightly. |
| load-folds-a-pipe-under-a-numbered-key | wrong answer | no | Under a key such as (id, ts), the flag that a pipe's refusal names puts both hours into one. |
| load-takes-a-late-row-for-the-clocks-turn | wrong answer | no | Without a flag, one late row in a log of summer time moves all later rows by an hour. |
| load-makes-a-twin-in-a-schema | wrong answer | no | `raw."Readings"` is no longer found from a shell, and `--create` fills a twin. |
| load-ignores-a-pipe-that-sets-a-later-key-back | wrong answer | yes | The repair looks only at a pipe's first row. |
| load-has-no-way-in-for-a-second-zone | broken promise | no | Local times beside another zone's abbreviation are refused, and both steps that are advised store wrong times. |
| load-refuses-a-night-beside-a-daily-meter | broken promise | no | Without a key, one meter that is read at midnight has a complete file refused. |
| restored-load-says-that-deleted-rows-are-there | broken promise | yes | A restored keyed table's deleted rows are still said to be there. |

## What a repeated load costs

The file had 4 million rows in 126 MB, and the cluster three nodes on three shared cores. The new command was a debug build and the old one a release build, so only the bytes compare fairly.

| | seconds without a key | seconds with a key | MB on the network |
| --- | --- | --- | --- |
| the first load | 2.2 | 8.5 | 126 and 130 |
| again, by the new command | 1.7 and 3.4 | 3.1 and 2.6 | 225 |
| again, by that of 0.6 | 0.5 and 0.5 | 2.0 and 1.3 | 112 |

A repeat moves twice the bytes that it did, as its journal entry says, and without a key it takes about as long as the first load. A paused node did not hold it up.

## The replaced tests

- `users/gaps-are-filled` is stricter. Its old expectation is now demanded without `HAVING`, and three conditions are added, as was decided. It holds, and fails on 0.6.
- `users/gaps-of-dates-are-doubled` is stricter. The new format only lets a date stand for its midnight, and the new view demands real dates. It holds, and fails on 0.6.
- `exports::a_repeated_hour_is_the_same_across_batches_in_a_pipe_and_in_a_grown_file` is as strict for files, and demands the same instants of the pipe. It no longer demands that a pipe loads without flags, which the plan of repairs gave up, and it demands the refusal instead. Its pipe is always given `--series`, so it cannot see the bug under a numbered key.
- `exports::the_end_of_a_span_is_no_offset` is as strict but for the decided refusals, with two small losses. Offsets after a space (`04:00-05:00`, `05:00-05:00`) were replaced by ones after a `T`, so this test no longer shows that such a column is refused and then loads with `--after-dash offset`. The late `22:00-23:00` was replaced by a harder value, where it could have stayed beside it. Both behave rightly on processes, and both should be put back.
- `dialects::meter_exports_give_their_sums` is as strict. Only the file with `02:30 Europe/Berlin` gains a flag, its count and sum are unchanged, and another test demands the refusal without the flag.

The three Rust tests were read, and not run.

## Leads

- A zone in lower case (`02:30 europe/berlin`) without `--zone` still gets the later hour, so a keyed table kept 4 of 6 rows with exit code 0. Release 0.6 does the same. The quick search for zones wants a capital after the slash.
- A `--series` that is finer than the primary key lets two rows of one key share an instant, and one replaces the other. It could be refused.
- In a file of over one batch, any first value that exceeds the sum of that batch is called a total, even an identifier. `--keep-totals` gets it in, but also turns off the check of the footer. A leading total is still missed if the first batch sums to the other sign.
- `2024-05-17T06:00-12:00`, `T08:00-12:00` and `T09:00-12:00` are read as offsets, as in 0.6, though they may be spans with one end.
- `time_bucket(5, n, timezone => 2)` takes the 2 for an offset, as in 0.6, where an error would be right.
- Materialized views that 0.6 stored with `origin => INTERVAL '2 hours'` or `origin => '02:00'` are an error after the upgrade, and one with `"offset" => '2'` changes from two hours to two seconds, as the statement does. The changelog should say so. Their table still took rows, but an `ADD COLUMN` got a 400, whose cause was not looked into.
- `s3://` and Spark's own INT96 files were not tried.
