# Loading a file so that every row counts once

The cluster counts a batch once for each identity, and rows cannot be deleted. So all that the loader has to get right is what it calls a
batch, and a mistake there is for good. The options were weighed against cases, not timed; only the last was built.

| a batch is named by | run again | grown | edited, or new rows on top | moved | two files, one name |
| --- | --- | --- | --- | --- | --- |
| a note on the loader's disk | right, while the note lasts | right | unnoticed | lost | by path |
| the hash of the whole file, and a number | right | all twice | all twice | right | right |
| the hash of the batch, and its position | right | the last batch twice | that batch twice, or all | right | equal batches are lost |
| the full path, and its position | right | right | refused | all twice | right |
| **name and first row, and its position** | right | right | refused | right | asks |

With a position for a `seq`, the table's list of batches is the loader's only state, and the cluster's 409 is its test for a changed file.
Leaving out the name would make one file of any two that begin with the same row. So a renamed file is noticed by its first batch, and [refused](bugs/tools/load-renamed-file.md).

## Wrong guesses, caught on paper or in the first draft

- **Leaving the check of rows to the gateway.** With batches in parallel, those after a bad row are saved before it is refused. Deleting
  the row then shifts them all, and the file can never be finished. The loader now runs the gateway's own check, and sends in order.
- **Filling gaps first.** If a row was deleted from a gap, the gap's batch takes a row of the next one, which is saved. Gaps wait until
  the batches after them have been confirmed.
- **A note for a known name with a new first row.** That is also what an export with the newest rows on top looks like. It is now refused
  until the user says `--another`.

## Measured

A debug build, a shared machine, 15 local nodes, and a CSV of 12,000,000 rows (468 MB), every thousandth with a quoted line break.
A whole load took 8.5 s. Another was killed ten times, after 0.3 to 3.5 s, and then finished with a peak of 173 MB of memory: the count
and the sum of the ids were exact.

## Costs

- A repeated load sends the saved batches again, to have them compared. Digests in the listing would save that.
- Each run lists all the table's batches, also those of other producers.
- A file that is being written may end in half a row. If that half fits the table it is saved, and counts until the next load [replaces it](bugs/tools/load-half-line.md).
