# Compaction in tiers, and a store whose memory does not grow

**The problem.** Segments stopped merging at 8 MiB of copies, so a day of the deep scale made a thousand files. Each had four readings of each meter, and each scan decoded its whole list of batches.
Memory held 16 B for every batch, which is 240 MB at 35 days, and a start read every list.

## Tiers

A flush takes 16 MiB of the log or 2,048 batches. Sixteen flushes are merged into a segment of about 50 million rows, which is 85 minutes of a partition at the full scale. That one is full, and is never merged again.

| option | writes of a row | files at 35 days | what spoke against it |
| --- | --- | --- | --- |
| three tiers of four | 3 | about 400 | A pass costs about 90 ns a row on each replica, and saving may cost 1,000 in all. |
| **one merge of sixteen** | 1.9, measured | about 600 | Up to fifteen flushes wait, with short runs. They have stored sums, so that they cost a scan little. |
| no flush: a log of an hour | 1 | 840 | The log is read at 5 ns a row or more, and all of it at each start. |

Only the second was built; the others are reckoned from its figures. Where batches are small, a flush is too, and a second merge follows. Segments smaller than a flush merge in fours, or a trickle would never compress.

**Segments are neighbours in the order of commits, not of time.** A late batch goes into the newest segment, in a tile of its own, so late data rewrites nothing. The price is that a window's scan opens
the segments of the next 48 hours too, and finds a few late tiles in each.

**A segment is written a block at a time.** Its index comes first in the file, so that a file cut short still says what it had. All that is known only afterwards has a fixed width, and the room is left for it.

## No manifest, still

The design asked for a manifest. A start now reads one frame of about 200 bytes from each segment, which does the same work without [a file that can be stale](store.md). Two things needed the list of batches, and got round it.

- A reader proves that it has the same batches as the asker's ledger by their count. For a segment that is wholly before the snapshot and above the retention watermark, the outline has that. For any other
  the list is read once, and the count kept. `changed` became an upper bound where it falls within a segment, which is all that its users need.
- A start must know whether a copy in the log is also in a segment. The outline has each writer's range of serials, so only the newest segment or a mended one is asked.

## The log

The log was rewritten whenever a third of it was dead, which under a backlog moved each copy twice. Its files are now a quarter of a flush, and one with no live copy is unlinked.
Fenced copies were found by a walk over all copies at each page of the ledger's feed, at 65 ns a reading. There is now a set of the unclaimed ones.

## What went wrong

The first version made a segment durable in one step and put it to use in the next. A seed of the damage test flipped a bit in between, when the scrubber could not yet see the file. The two are one step again.
