# The two breaks of `_record.py 661005`

The record broke in two runs of two on `f9352a16`, in different ways. Both times the judge was wrong. That is proven for the look back, and shown by likeness for the batch, whose record was not kept.

## A look back with a larger `min(v)`

An answer at snapshot 566 lacked three rows. It is exactly that snapshot under the watermark that the probes saw from 569 on, in all its groups. So the question was whether the rise came before 566.

| second | what the record has |
| --- | --- |
| 389.7 | A probe at 553 has the old watermark. |
| 390.4 | One at 584 has the new one, and the prober begins to walk back. |
| 392.0 | The look back at 566 is answered. |
| 393.6 | The prober's look back at 569 is answered. |
| 393.7 to 393.9 | Its look back at 568 gets a 410. |
| 393.9 | Snapshot 717 is confirmed, which is the **next** rise. |

The judge took the 410 to mean that the first rise was at 569, as it assumed that no two rises come within five seconds. But only their watermarks are five seconds apart. The first had been held up by a paused partition, so the next came within four, and refused all earlier snapshots. The first lay between 554 and 566, and the answer was right.

The judge now dates a rise by a refusal only if no further rise can have come by then, by the clock or by the next probe. That takes 12 of the record's 1,761 bounds away, and the record holds. An answer between two probes must still equal its snapshot under one of their watermarks.

## A batch that was new twice

The replies came 25 s apart, and a lasting view had 8 rows more than was due.

- The run had the fault `destroy`, by all signs. It had 59 saves that got a 410, as only the resends after a give-up do in such numbers. The other run had neither, and one with two give-ups had 32.
- The judge knew of a resend only by its line in the listing. It reported no batch that was listed twice, so that line was never seen.
- A resend saves only the given-up rows, and these were about to expire: 11 of 31 had, and two seconds later the watermark was 1.5 s below the batch's newest row.
- One such line was taken out of a sound record with give-ups. The judge then broke the same three rules, with the same 25 s between the replies, and a view that was larger by just the line's 12 rows.

The judge now lets the reply stand for the line. It demands that rows of the batch had been given up, that only those count again, and that they may all have expired by the listing that lacks them. The forged record holds if they may, and breaks P1 if they cannot. Two further runs on `f9352a16` with mostly that fault held, and had no unlisted resend, so it has not been seen in a kept record.

Neither break is one of the mended bugs of superseded rows. The three wrong answers of [an earlier run](record-since-bb7305f1.md) were not traced, since their record is gone too.
