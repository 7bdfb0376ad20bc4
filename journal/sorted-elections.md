# Elections of millions of keys

## The problem

[A large `UPDATE` shut readers out](bugs/overload/large-update-shuts-readers-out.md) for a time that grew with the square of its rows.
The first guess blamed only the page of marks, which could not split within a snapshot. But a plain `INSERT` of 2 million text keys makes no mark,
and still kept readers waiting for 16 s. The search was quadratic too: wherever zone maps cannot tell keys apart, it read every row for each memory-full of keys.

## The options

| option | verdict |
| --- | --- |
| Refuse large statements | It refuses what the documents allow, and leaves retractions and rebuilds as they were. |
| Only split pages | Not enough. Keys in no order strike every batch, so each round still writes every page. |
| Hold more keys at a time | A constant factor. |
| Sort the keys, and search for them in order | Linear only where batches are in the order of their keys. |
| Always sort | A few scattered corrections would have every key of their blocks computed, where a probe does now. |
| **Search up to eight times, and otherwise sort the rows** | Chosen. Without a time in the key, it searches once. |

The contested keys go into a Bloom filter, with their times and the range of their series. One scan sends the rows that pass into an external sort by key.
The verdicts are sorted again by batch, so each page is written once. Both ways use the same two elections. The halving of spans, and the rule for keys that
come again and again, [which were there before](resolver-backlog.md), are gone.

The first form scanned all earlier rows, which [made each round of a table of states dearer than the last](bugs/overload/each-round-of-states-reads-all-history.md).
It now looks back only as far as it must.

The filter must pass all the rows of a key or none. If zone maps ruled out a winner whose loser passed by chance, a recount would revive that loser. So it tests
the times and the range for each row too.

## Pages

A page may now begin between any two batches. A manifest with such a page has format 2, and is written only after `cluster finalize`. No list is rebuilt:
a read that meets an oversized page has the resolver split it. Without that, a sum over 4 million updated text keys took over 10 s each time, even with the sort.

## Costs and limits

- Two scratch files in `superseded`, which are never synced. On a full disk their runs stay in memory, within the limit for unspilled marks, and beyond that [the keys are taken in parts](bugs/saving/new-keys-on-a-full-disk-shut-readers-out.md).
- Readers of the table still wait while one statement's rows are resolved, for a time in proportion to those rows.
- The marks of one batch stay together, and take 48 bytes a row in memory while they are read.

On a node of 256 MiB and a busy machine, 2 million scattered corrections of 1.5 million rows were answered after 5 to 21 s. A rebuild of that list took 6 to 12 s
in six runs, and once 73 s, for a reason that was not found.
