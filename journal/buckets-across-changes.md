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

A bucket is all the time from its start until the next. So a skipped start that would move as far as the next one is dropped, and the first rows of a repeated hour's second round stay in the last bucket of the first round.

One exception remains. If a bucket of a day or more begins exactly where the repeated time does, as in Havana, the first round's rows lie up to an hour before its start. The table shows what each other way would cost: a wrong day for those rows, or another key than `date_trunc` for all the others.

## Where the change is made

The values of `calendar_bucket` are stored and shared: a waiting `DELETE` may call it, rollups are keyed by it, and during a rolling upgrade the workers of two releases fold one query. So it cannot be mended in place.

| option | look-ups of the zone for an ordinary time | outcome |
| --- | --- | --- |
| Call it on its own result, and for a day or more convert to the local time and back | 4, or 6 | Built in `de00c1e8`, since it needs no new version. It was a wrong guess that the first call's start always lies in the bucket before: at Troll, whose clocks skip two hours, it can lie further back. Widths under an hour and starts within a repeated hour stayed wrong. |
| An exact expression of version 11's functions | more still | Not built. It needs a `CASE` with about a dozen copies of the time. |
| A new function, `zoned_bucket` | 2, as before | **Chosen.** Only the rows of a bucket under a day that spans a change search for that change, by bisection. |

Typing always gives the new function. Until version 12 is active, a gateway puts the former one back as it decodes a plan's fragments, which every query and `DELETE` passes. A kept plan ends with its version, and cached partials are keyed by their expressions.

A rollup is made anew with the new function when its worker is upgraded, so the queries that it serves scan their rows until `finalize`. The other way, to keep it until then, would have needed workers to plan their views again on a change of version.

## Lasting views

Replicas must fold alike, so they keep to the former function until version 12 is active. Groups that have been folded keep their keys, since a key such as `time_bucket(…)::date` cannot be mended from what is stored. No row is lost, and the same `time_bucket` over the view's key joins the two parts of a bucket whose start was skipped.
