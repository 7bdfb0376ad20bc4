# Leads of `load`

Each was run on processes, before and after, unless its row says otherwise.

| lead | outcome |
| --- | --- |
| `23:59:60` is second 59 under `--time-format`, or with `PM` | repeated, and mended. It is the next midnight, as without a format, and so still shares that one's key. |
| `02:30 Europe/Berlin` always gets the later hour, and `%Q` with the flag gives both hours one instant | the second repeated, and the first stood in a test's sample. Both are mended: a time's own zone is treated like `--zone`. |
| a pipe that sets a price back is "there already" | mended. If a later pipe has been loaded and the table lacks this one's first row, it stops and names `--as`. The old outcome was not run again. |
| `--leave-out Name` also drops NDJSON's `name` | repeated, and mended |
| a first file with only a header makes every column a `TEXT` | repeated, and mended: it asks for `--type` |
| after over 32 gaps, later ones are sent before earlier ones | mended from reading. It was not run, and has no test. |
| `--create` refuses Parquet's `TIME` | repeats. It is a refusal, and `--type` is said to get past it. |
| NDJSON that begins with a comment is called CSV | repeats. It is a refusal. |
| a flipped bit in Parquet | refused if the file has page checksums. Without them nothing can show it, and the manual says so. |

## Files as users save them

315 variants of two CSV files and one of NDJSON went into new tables and keyed ones, with `--zone` and a night in autumn.
Each had the same outcome before and after, but for the header alone. None was misread, though `--create` makes numbers of a spreadsheet's serial dates, which nothing marks as dates.
Lines that end in CR alone, and lines of only delimiters, are refused with their cause.
