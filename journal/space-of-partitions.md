# Keys move before a disk fills

**The problem.** Six workers at 80% got six more, and ended with six disks at 5%, six at 100% and no row saved. Three things came together.
A collector with a foreign meter had [two homes](bugs/ledger/a-correction-gives-a-second-home.md), so no key was handed over. Homes went by rows alone, so even then the old partitions would have kept over half of the load.
And the controller took a full worker for a dead one, and copied its partition to a new disk that barely held it.

## Who moves the keys

| option | |
| --- | --- |
| The controller lists a full partition's keys, and hands them over. | The directory is in the order of fingerprints, so that reads all of it, and nobody knows there which producer sends a key. Meters would part from their collectors, and every batch would be cut. Argued, not built. |
| Stored partitions are split by ranges of keys. | [A batch's record names its shard for good.](growth.md) Argued, not built. |
| **The controller moves homes, and keys follow their producers.** | A hand-over needs no word from the old owner, and is the one that roaming meters take every day. |

The controller gives each partition a [`Space`](../crates/ingest/src/controller/space.rs) in the layout: ample, short or full. The ledger moves the producers in the same command.
It cannot wait for a review, since those are counted in commits, and full disks allow none. Being in the layout, it also reaches the senders, which pass over a full partition, and its workers, which open their reserve.

**Why three levels, and not a share in proportion to the free space.** Free space changes with every flush, and every move costs locality. A partition gives way only if it is three quarters full and has under half the mean room of its region.
It is the mean, so that one new partition among 200 old ones does not get the whole load. At the full scale no disk is tight, so the controller sends nothing.

## The reserve

A batch counts whole, so one correction for a full owner would stop a collector for good. A worker therefore refuses new readings while it still has a sixteenth of its keyed tables' size, or 1 GiB if that is less.

| who may use it | |
| --- | --- |
| whoever the sender says has no other place | It takes a field in every copy, or a refusal and a second message for each correction. Argued, not built. |
| **a copy with no row newer than the shard's newest**, for half of it | The worker can tell by itself, also while no partition has room. |
| **any copy, once the partition is full** | Its producers have left, so only corrections, late rows and the last ten seconds before a hand-over still come. |

A worker that lacks no batch and has a quarter of its reserve is not replaced. One that has used it up is, since only a larger disk can take its corrections, but only by a worker with space for twice the partition.

## What it came to

One run each, of an unoptimised build on six cores.

| | before | after |
| --- | --- | --- |
| [`growth-moves-no-keys.py`](../tests/promises/benchmarks/growth-moves-no-keys.py): the new partitions' share of the rows, in means | 0 | 0.83 and 0.91 |
| the fullest partition's | 2 | 1.13 |
| [`full-disks-stop-saving.py`](../tests/promises/benchmarks/full-disks-stop-saving.py): the longest wait of a batch, s | 158 | 0.2 |
| failed queries | 1,085 | 0 |
| the old and the new disks at the end, % | 100; 5 | 87 to 91; 37 |

A second run of the second script, of a release build on a busy machine, held too, and ended with the old disks at 85% and 91%.
The first two lines come from one home and the quicker hand-over alone, since no disk is tight there.
The old partitions still get 3% of the rows each, which are the late batches and the corrections.

## Wrong guesses

- **That a disk which takes no rows stays as it is.** The old disks swung between 84% and 92% in that run. A merge that could not fit was tried every second, and took the last byte each time. A merge now waits until it needs at most half of the free space.
- **That a key was needed to show the problem.** Without one no request failed, but the old disks ran full, and their partitions ended under-replicated. Unkeyed tables now leave them too.
- **That a refusal for the reserve is a failure of the disk like any other.** Those are cleared only by as large a write, so a worker that took every correction still counted as failing, and was replaced before its reserve was used up. A refusal now counts for five seconds.

## What is left

- A table without a time in its key has slots that never change hands. Its rows use up a full partition's reserve.
- A producer that is too heavy for one partition, or whose batches never repeat their keys, hands nothing over while the disks have room. `problems` names the partition that stays overloaded.
- On disks as small as that script's, the reserve is less than one flush. The fuller partition then keeps its corrections in the WAL, and `problems` says that it is not flushed.
- A forecast goes by the last hour, so it does not foresee the next step of expiry.
