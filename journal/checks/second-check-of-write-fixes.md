# A second check of the fixes to writes

An independent check of `a784ca54`, `c64ba345`, `a2cc47fa` and `ffade0d4`, on real processes. Most runs used a build of
`ffade0d4`. Those of tokens and of 3,000 batches used `d092966a`. The machine was busy, so times are rough.

## What broke

Each case holds with its control. The first four also hold on `02dc40cf`.

- [A repeated number passes through a double](../bugs/users/repeated-number-passes-through-a-double.md).
- [A column named `date` changes a parameter](../bugs/users/column-named-date-changes-a-parameter.md).
- [`load` undoes a migration's update](../bugs/connectors/load-undoes-a-migrations-update.md).
- [`load` takes a declared type for a guess](../bugs/connectors/load-takes-a-declared-type-for-a-guess.md).
- [Tracing ends below its limit](../bugs/tools/tracing-ends-below-its-limit.md).

## The runs, one of each

| run | outcome |
| --- | --- |
| About 100 statements with untyped parameters, beside two earlier builds and PostgreSQL | the first two bugs |
| 19 orders of statements and restores after a half line, and 10 files for `--create` | the next two |
| Five nodes, 70 s, 10 kills or pauses: 318 updates, 286 replacements, 478 reads, 1,801 serial inserts | held |
| 175 random histories of updates, changed times, deletions, alterations and restores, then retractions | held |
| Seven kinds of rewrite on NULL, NaN, negative zero and other values; producers' names of up to 256 bytes | held; six of the types tried cannot be stored |
| Updates of 3,000 batches in each of three tables | held, but for the 409 below |
| Updates of all rows: 200,000 under a view, 500,000, 1.8 million, 60 wide ones, and 1,300 in a row | the last bug |
| Expiring tokens beside a paused voter or leader | no failure; a request took up to 0.35 s |

## Seen once, with no case

- An update of all of 500,000 rows took 1.4 s, against 0.4 s on `02dc40cf`. 1,200 of 6,000 rows took 142 s, against 19 s.
- The limit of 4,096 counts rewritten batches too: 3,000 batches, a partial update and an `ALTER` gave a 409. So did 1.5 million equal rows.
- After an `ALTER` and a restore, `load` leaves a half line as it is, and warns.
- `--create` now refuses `2,500` above a last `3,5` that has no line end.

## Replaced demands

The four that these fixes replaced are as strict or stricter. The three about retractions demand success and exact rows
where they allowed a refusal, and `avg(n) > $1` still demands one exact type.

## Not tried

A cluster of both releases, and the check of older constraints at `finalize`; rival loads (`4898cf5a`); tokens under wrong
clocks; process ids; retractions beside a new `CHECK`; expiry of rewritten batches. `47937193` and `f8f4a5f0` were only read.
