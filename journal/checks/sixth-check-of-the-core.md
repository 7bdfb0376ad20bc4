# An independent check of the core

It ran the release build for 40 minutes on four cores of a crowded machine, so it judged no limit of time. It found no lost row and no wrong answer, and one small break of P32.

## The find

`resend-after-a-give-up-stores-erased-rows`: a given-up batch that is sent again gets its 409 only after it has been copied. Its erased rows are then on three disks for up to 102 s, while `system.erasures` says `done`. Release 0.6 does the same.

## What ran

All but the last two rows had new checkers, which recompute the answers from what the clients sent. No errors were planted to test those.

| load | faults | judged | outcome |
| --- | --- | --- | --- |
| 6 runs of up to 2 million rows, with corrections, moving meters, retractions, `DELETE`, `UPDATE`, views and `as_of` | 42 in four of the runs: power losses of one, three or all nodes, empty and old disks, cuts, pauses, wrong clocks | 4,454 answers | holds |
| 9 runs of small batches, meant for cached runs: few meters with many times, added defaults, wider types, other keys | none | 3,224 answers | holds |
| a keyed table that was sent 11.7 million rows, beside steady scans and erasures | 9 power losses, three also during a repair; a repaired replica then answered alone | 208 answers | holds |
| 18 dashboards at three gateways, with strays and sliding windows, in 3 runs | stuttering and killed nodes | 5,902 answers | holds |
| the same during an upgrade from 0.6, once through `finalize` | the same | 7,495 answers | holds |
| 10 runs of give-ups beside erasures, with batches sent again | 62 give-ups after empty and old disks; old disks afterwards | rows and totals at each gateway, also from one replica; the folders in two runs | the find |
| 75,000 producers of a keyed table, with replays, rivals and a retention that shrank and grew | 7 power losses | totals, the listing and each reply | holds, but for the known refusals beyond 65,536 producers |
| `as_of` a time, and expiry, on 3 and 6 nodes | a minority of clocks jumped by 0.8 s to 4,000 days, beside kills and pauses | 2,208 looks back | holds |
| meters that move, with rows ahead of the clock | up to all clocks jumped by up to two days, beside 28 restarts | 781 answers | holds |
| distinct counts of 50 groups with 40 to 40,000 strays, on three partitions | none | the greatest error was 0.75% | holds |
| `history.py --seed 880417` | 9 | 4,568 answers | holds |
| `record/_record.py`, seeds 771301 (twice) and 771302 | 22 | 21,047 answers | one holds; see below for the others |

It also read the latest changes to scans, masks, cached runs, sampled strays, thinned samples, hedges, refreshes and `load`'s jobs, and saw no way to a wrong answer.

## Two alarms of `record/_judge.py`

- One came from the judge. With the key `meter, district, ts`, two parts of a batch expired before they were fetched, and `guess_places` went by the meter alone. It put seven rows in a part that the listing and the fetch both give four. It counted no doubt. The partial answers that were looked at differed by rows of that batch.
- In the other, 25 answers of a lasting view lacked its oldest rows. The judge had 382 rows in doubt, and the view seems to have been made just as a step expired. That record was not kept, so this is not proved. A direct race of 60 such views against expiry, under pauses, held.

## Leads

- A duplicate's reply had `expired_rows: 4`, although the first reply had saved all rows, and they had only expired since. D38 says that it counts unsaved rows.
- With old disks and lost manifests, a give-up was sometimes followed within seconds by a second list, of `recovered~` batches. One give-up named 0 batches. The answers were right afterwards.
- Twice a listing failed for 2 s right after a give-up.

## Not reached

Delays between nodes, since the kernel has no `netem`, so refreshes ahead may seldom have run. Also full disks, regions, secure clusters, `load` itself, over 12 million rows, and any proof that scans set off a merge.
