# The time of each snapshot

`as_of` a time gave a snapshot that had held up to a minute earlier, so [a bill came back without its last correction](bugs/users/time-of-a-bill-gives-an-older-bill.md). It must be exact or refused.

## Options

Only the last was built. The figures are for a ledger with ten entries a second.

| option | verdict |
| --- | --- |
| Keep the notes, and refuse if the tables changed between two | It is safe, but a table that is being fed is always refused. It remains for times without stamps. |
| Note the time every second | A fed table changes within any second, so it is refused just as often. |
| Let each replica note when it applies an entry | That sends nothing, but replicas would disagree, and one that catches up knows no times. |
| A record in the index for each entry | About 35 bytes each, or 11 GB a year. |
| **A stamp in each entry, and pages of 128 in the index** | Nine bytes in the log, and under four in the index, or about 1 GB a year. |

## How it works

The leader stamps an entry as it proposes it. A write that was confirmed before some time thus has an earlier stamp, and one that was sent after it a later one. Only entries that change something are kept, so an idle ledger does not grow. A replica deletes the pages beyond the newest 500 million snapshots, which bounds them by 2 GB, a tenth of what `detailed_batches` allows.

The first guess was the leader's own wall clock. But one wrong clock must cost no answer, so the leader goes by the voters' median at its last poll, and by its uptime since. While its own clock lies within that poll's round trip, it takes that, which is more precise. The steady time would not do, since a voter's offset may be off by 10 s.

A new leader polls within half a second. The changes before that have no time, and a look back into that half second is refused if they were of its tables.

The notes stay. They show outages and times that the clocks have shown twice, and lead to the right page.

## When the clocks that answer disagree

The median was the second wrong guess. With one of three voters down it is [the slower of two clocks](bugs/ledger/one-slow-clock-dates-the-snapshots.md).

| option | verdict |
| --- | --- |
| Take the later clock | A fast one then hides confirmed writes. |
| Stamp nothing until a majority agrees | It is safe, but refuses every time of the fault, and all times if four or six voters keep loose clocks. |
| Carry the last agreed time on by the steady time | That stands still in an outage, and its errors add up from note to note. |
| Compare with the lead that the last anchor has stored | That lead is the lower median's, so the slow clock would vouch for itself. |
| **Take the clock that is within a second of the last note, carried on by the steady time** | Chosen. The steady time only picks a clock, and notes are made only of known times. If no clock fits, nothing is stamped. |

Each answer counts as a span as long as its own round trip, so the wait for a silent voter adds no error.

## What a time cannot say

A bill's `now()` is read just after its snapshot. A correction that was on its way just then may count at that time, although the bill lacks it. The same holds for as long as the gateway's clock differs from the voters'. The recipe therefore says that only the snapshot settles such a correction.
