# Judging a loss

## The problem

Three cases showed that a give-up, and the resending after it, knew too little of the past. A copy without an entry and the
copy of a released holder were both taken for lost, and a resent batch outranked its own corrections.

## A copy without an entry

| option | verdict |
| --- | --- |
| refuse while a holder has any unexplained attempt | A shard without its manifest learns no entries, so every new batch is such an attempt. Nothing could be given up. |
| refuse only for a copy whose fingerprint the timeline has | The operator's only way on would be to delete that log file, with its other batches. |
| keep it under a new identity | Chosen. |

The identity has the snapshot, so that a fetch finds its manifest although the identity filter lacks it. Its seq is taken
from the digest, so that the producer's retry can be recognised and does not count twice.

## A released holder

The ledger could remember it until it reports the deletion, but that is new replicated state, and does nothing for earlier
releases of holders. Asking every worker needs none, and repair did so already after an accepted loss. The cost is that an
unrelated dead worker holds up a give-up.

The worker waits for a write quorum, not for all replicas. With all, one dead replica would keep an unerased copy on a fourth disk.

## A resent batch

| option | verdict |
| --- | --- |
| keep its first rank | Rank is position in every part of the store. |
| refuse if a later batch overlaps in partition and time | The ledger could tell that alone, but other collectors report the same times, so nearly all would be refused. |
| have a holder search for its keys | Chosen. The holder has the copy by then, so no key travels twice. |

A correction that is committed between the search and the commit is concurrent with the resending, and may lose to it.
