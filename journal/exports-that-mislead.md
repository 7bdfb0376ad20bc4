# Exports that fit a table and mean something else

Of 32 public meter exports, `load --create` misread four and exited with 0. No export in local time could cross the end of summer time.
The options below were weighed against cases. Only the chosen ones were built, and only they have numbers.

## The repeated hour

| option | why not |
| --- | --- |
| A series' first occurrence is the earlier hour. | It flips a file that runs backwards, and misplaces a reading whose twin is missing. |
| Decide from the rows so far, in one pass. | A series that lacks the first hour shows that only at 03:00, when an earlier batch has been saved wrongly. |
| Hold batches back until their hour is settled. | Every load with a zone would parse its times on one thread, and a million meters hold back eight million rows. |
| **Read the file again when its first repeated time is met.** | Chosen. Other files pay nothing, and a value does not depend on batches. A pipe with such a zone is copied to a temporary file. |

A run of repeated times is settled if exactly one reading puts it in order with three rows before it and one after. Judging a whole series was the first draft:
a correction at the end of a grown file would then have unsettled rows that were saved. A file that ends within the first hour stops, since it may be the second.

Without a key, the series are the fewest that the columns of text and integers make without repeating a nearby time. Series that are too fine only leave an hour open,
while series that are too coarse misread it: two meters with one hour each look like one meter with both.

`--repeated-hour` used to apply to every repeated time. One meter with a gap would then have cost all others an hour, so it now settles only what the order leaves open.

## Rows that replace each other

Counting the table before and after is wrong beside other writers. A set of keys in memory takes 16 GB for a billion rows, and runs of evenly spaced times help only regular series.
So a hash of each key goes to one of 1,024 buckets, which spill to a temporary file beyond 64 MiB and are sorted at the end.

## Totals

"The last row is the sum of the others" also holds for 1, 2, 3. A sum therefore needs six terms, or three and four significant digits, or a label such as `Total`, or a missing name, or a time that is missing or the first row's.
Above a batch's last row it needs a label, or both of the other signs: in a long file some row is such a sum by chance. A first or last row that alone is called `Total` or `Average` needs no sum. A short total with none of these signs is saved. Three terms, or two and four digits, [now suffice](bugs/feeds/load-counts-a-short-total.md).
Leaving the line out unasked was rejected, since a wrong guess would lose a reading.

## Spans

`04:00-05:00` is also a time in New York, so a column is judged, and never one value. A file that is sorted by time may show one value in its whole sample, and then needs `--after-dash`.
A flag for the span's end was dropped: on the night of a change, `02:45-02:00` has no length that the text could give.

## What a clean file pays

The loader's CPU for 2,000,000 rows of three columns, in seconds, in debug builds on a busy machine, three runs each in turn:

| file | before | after |
| --- | --- | --- |
| Parquet | 0.29 to 0.37 | 0.33 to 0.37 |
| Parquet, with a key | 0.36 to 0.38 | 0.59 to 0.65 |
| CSV | 0.76 to 1.02 | 1.17 to 1.25 |
| CSV, with a key | 0.85 to 1.02 | 1.47 to 1.52 |

Keys are hashed on a thread of their own. The rise for CSV led to the scan for suspect values, which at first took 1.56 ns a byte when optimized, against 0.46 for the scan that it replaced.
Windows of four bytes were not vectorized. Four zipped slices are, and take 0.18 ns. The table is from before that change.
After it, CSV took 1.08 to 1.18 against 0.80 to 0.87, since a debug build vectorizes neither. A whole load was not timed in a release build.

Of 260 generated files around a change of the clocks, in four zones and with several orders, steps, keys, gaps and formats, 237 were loaded rightly, 23 stopped, and none was misread.
Those that stopped had gaps, or hourly readings where only half an hour is repeated.
