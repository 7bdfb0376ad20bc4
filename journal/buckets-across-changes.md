# Buckets across a change of the clocks

`time_bucket` with a zone cut a bucket in two if the clocks skipped or repeated the time at which it begins. In Amman, days from 00:15 gave three groups for 24 hours.

## Which bucket gets the rows

| option | rows whose key changes | outcome |
| --- | --- | --- |
| A skipped start moves to the end of the gap | the whole bucket | A lasting view that has folded a part of it would get a third group. |
| The rows before the moved start join the bucket before | at most an hour | **Chosen.** No new key appears, and no bucket begins after its rows. |
| The rows of a repeated start join the bucket before | an hour | Havana's first hour of a day would count for the day before. |
| A repeated start counts as its first time | the whole bucket | It would no longer equal `date_trunc`, or a midnight `AT TIME ZONE`. |
| A repeated start counts as its second time | an hour | **Chosen** for a day or more, as `date_trunc` does. A repeated hour stays two. |

## Where the change is made

The first idea was to mend the function `calendar_bucket`. But its values are stored and shared: a waiting `DELETE` may call it, rollups are keyed by it, and during a rolling upgrade the workers of two releases fold one query. A new function would have had to wait for version 12, which the planner does not know.

So typing composes the answer from functions that version 11 has. The earlier start that the function gives lies in the bucket before, and a second call finds that bucket's start. A conversion to the local time and back takes a repeated start to its second time. Old workers answer this rightly, a stored `DELETE` keeps its meaning, and a rollup is made anew because its expression is another. It costs up to four conversions in the place of one, for each distinct time of a tile.

Buckets of under an hour are left as they were. The clocks' gap holds all of such a bucket's start, so it is not cut, and a second call could move its rows past a neighbour. Two odd corners remain, where the gap is not an hour long. On Lord Howe Island a width between 30 and 60 minutes may still be cut, and at the Troll station, with a width between one and two hours, the rows may join the bucket before the last.

## Lasting views

Replicas must fold alike, so they strip the composition until version 12 is active. Groups that have been folded keep their keys, since a key such as `time_bucket(…)::date` cannot be mended from what is stored. No row is lost, and the same `time_bucket` over the view's key joins the two parts.
