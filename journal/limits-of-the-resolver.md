# The resolver within its limits

**The problem.** Seven cases took a node past its memory or shut readers out. They had three causes: a batch was the unit of a page, a tile and a step; each removal took a step; and budgets were by shard.
Only the chosen options were built. The others were judged by reading.

## Retractions

Each retraction read every page that might name its batch, and searched the history. 1,000 of them cost 63 s of readers' time.

| option | verdict |
| --- | --- |
| Only hold retractions back. | Readers would get in, but 2,000 retractions would take two minutes. |
| Join only retractions that follow each other. | One live batch between two of them would end the run, so it would pass the case and fail in use. |
| One election that knows when each row comes and goes. | Both shortcuts for corrections would be lost in any step with a retraction, which is every replacement. |
| **Take the arrivals as if nothing were retracted, and recount afterwards.** | [Chosen](../crates/store/src/resolver/recount.rs). |

Taking rows away can only make others count more. So after the arrivals no mark is missing, and a wrong one names a retracted batch, which is how it is found. The recount replays the rows of those keys, and gives each row its marks without regard to any other row's.
That is why a step may fail between two pages. If an erasure overtakes such a step, the rows that its first try named are gone, so a second try always recounts at its end. Deletions, and whatever is being erased, are still recounted first, since the rows that they took cannot be read.

A replacement is now one unbroken defeat of the old row, so its mark stays. That ended the pile of marks without any rule for joining them.

Retractions also meet backpressure, in the account of the largest batches, so that they keep no live batch out. Only the first part's replicas are asked. A `DELETE` needs nothing like it: its query waits for the resolver, and it leaves nothing to recount unless rows came while it ran.

## Pages

[Cutting pages by key](../crates/store/src/superseded/pages.rs) was [once turned down](resolver-backlog.md) for its new format. This release works every list out again in any case.

| option | verdict |
| --- | --- |
| Keep one file for a batch, and decode parts of it. | Each further correction of that batch would write the whole file again. |
| Pieces as small as other pages | 3.5 million marks would be 5,000 files on a node of 256 MiB, each with its syncs. |
| **Pieces of up to eight pages** | Chosen. The cache holds four. |

Verdicts now come in the order of the list, so that each piece is written about once. A search that meets many pieces keeps only the marks of its own keys, since a block gives rows by series and the list has them by time.
A scan of one huge tile looks for its marks in rounds, and each round passes over the tile. The largest batch and a round are both parts of the memory, so the number of rounds does not grow with the node.

## Grants

One line for all chores would let two long steps hold up every table's dashboards, and [so did two](bugs/limits/long-steps-stall-other-keyed-tables.md). So [there is one for each length of step](../crates/store/src/resolver/grants.rs). Each has 1/16 of the memory, nearly all of it borrowed, and a chore that is alone always runs.

## Deletions

A mask for each deletion and tile took 230 bytes, nearly all of it the cache's own. Masks of aligned runs of deletions would have served every snapshot, but would leave stale entries that a full cache keeps in preference to new ones.
So [one entry](../crates/store/src/masks/deletions.rs) is replaced in place. It has the set of its deletions and not a snapshot, because a read lists only those that bear on its batches, and a pinned read may need one that a later read leaves out.

## Feeds in no order

| option | verdict |
| --- | --- |
| An entry for each row in the index of recent keys | It would hold half a million rows on a node of 1 GiB. |
| A bitmap of series for each time | It is exact, but of no use for irregular times, or for keys without one. |
| A filter in each block | A step has thousands of keys, so every block would admit some. It is also a new format. |
| **[One filter of all keys](../crates/store/src/resolver/seen_keys.rs), made when searches have been in vain** | Chosen. The main job never makes one. |

It is made once the vain searches have cost about as much as reading every key, and dropped once as many keys have entered it without being cleared. So at worst it doubles the work.
