# Autumn's hour without guesses

Seven bugs came from how `load` settled the repeated hour: by series, then over the whole file, and then by the flag, each pass trusting the one before.
A complete file had to load without a flag, with or without a key. Two rows of a series must never share an instant, and a saved row must keep its hour.

| option | why not |
| --- | --- |
| Only the primary key names series, and only complete files load. | It is the shortest, but refuses every table without a key, and every file with one gap. |
| The flag only fills what the order leaves open. | That was the old way. Rows that are added later overrule the flag, and the file is then refused as changed. |
| The flag always wins. | A file that runs backwards, and has been loaded with `earlier`, would be flipped in silence. |
| A pipe must first be written to a file. | It saves the 200 lines of `count.rs`, but a pipe that stays open has no way in. |
| **The order settles a night whole or not at all. Otherwise the flag counts from the top.** | Chosen. With known series, only a complete night overrules the flag. |

A series is settled if exactly one direction puts it in order, and its clock steps back. Two equal times show that step only if its readings are an hour apart.
Without a key, up to three columns are tried as the series, and all their series must be settled.

By the plainest count, a lone row is always in the flag's hour. That is wrong for a row after the clock has visibly turned back, so such a row is in the other.
A lone row before any sign of the turn is where the flag says, and may be an hour off. An offset after its time places it.

The first draft believed that a key with the time names the series. Under `(id, ts)` the flag then put both hours into one, in 13 of 150 files.
A file whose rows near the night all differ in their key now needs `--series`. A pipe cannot show that.

## Numbers

150 random files in four zones, with steps of 15 to 60 minutes, five orders, three kinds of key, and gaps in half of them, against their true instants:

| | right | refused | a lone row is an hour off | two rows share an instant |
| --- | --- | --- | --- | --- |
| before, no flag | 101 | 48 | 1 | 0 |
| after, no flag | 113 | 37 | 0 | 0 |
| before, `--repeated-hour` | 114 | 0 | 9 | 27 |
| after, `--repeated-hour` | 117 | 25, for `--series` | 8 | 0 |
| after, a pipe with both flags | 130 | 0 | 20 | 0 |

All 63 complete files in the order of their instants load without a flag, where 58 did.

The source was to get shorter, and did not. The spool and the votes are gone, but the count for pipes and the new checks are about 580 lines more.

## After an independent check

"Only a complete night overrules the flag" was a wrong guess: one gap then gave the flag the whole night, and so flipped a backward file after all.
Now the order holds wherever it settles the night, or one known series, and the flag counts the rest. The objection in the table stands, but it is the lesser harm:
a grown file is refused as changed only if it shows that a saved hour was wrong, or a late row unsettles an hour that the count gives otherwise.
A refusal at each disagreement would have stopped the same files, and also those that the order gets right.

A pipe no longer takes its series from the key. A watch for keys like `(id, ts)` would have needed a step back, which hourly readings do not have.
