# Keys and corrections at the full scale

## The problem

On `f42ef69f`, `corrected` collapsed at the full scale, and 78% of its writes failed. The changes are in [own-keys](own-keys.md), [point-reads](point-reads.md), [patches](patches.md), [directory-runs](directory-runs.md) and [fewer-wake-ups](fewer-wake-ups.md). This entry has what they gain together.

## The runs

Each row is one run of `bench --scale full --phases everything` on 32 AMD EPYC cores that ran nothing else, after 25 or 30 s of warm-up. No answer was wrong. The two builds ran on different machines and with different seeds, and not in turn, so **no mark is settled**.

| build, variant; seconds | history, s | MB/s | cores | writes failed | p99 of writes; Q1; Q5, ms | counts |
| --- | --- | --- | --- | --- | --- | --- |
| `f42ef69f`, plain; 40 | 27 | 5.46 | 10.6 | none | 160; 136; 396 | yes |
| `f42ef69f`, `corrected`; 30 | 140 | 18.89 | 27.2 | 78% | 14,151; 20,027; 2,111 | no |
| `b43b65f3`, plain; 40 | 36 | 5.33 | 9.0 | none | 172; 147; 586 | yes |
| `b43b65f3`, `keyed`; 40 | 65 | 5.37 | 9.9 | none | 181; 158; 838 | yes |
| `b43b65f3`, `corrected`; 90 | 106 | 7.08 | 19.8 | none | **1,400; 1,120; 3,158** | **no** |

During the last run the machine's cores waited 176 s in all for their host, against 4 s for `keyed` and 48 s for the plain run.

| `b43b65f3`, KB/s | TCP/IP | ledger | feed | copies | queries |
| --- | --- | --- | --- | --- | --- |
| plain | 668 | 193 | 60 | 4,360 | 49 |
| `corrected` | 1,120 | 532 | 227 | 4,980 | 200 |

## What remains

`corrected` now carries its load, on 1.30 times the bytes and 1.86 times the cores of the older plain run. The marks are 1.2 and 1.1. These are the worst p99s of one second, in each four seconds:

| | ms |
| --- | --- |
| writes | 1986 678 232 198 211 **381** 197 245 199 258 **395** 254 202 197 267 **575** 204 226 197 228 **375** 197 |
| Q1 | 2073 793 215 213 251 **513** 209 280 225 308 **561** 267 216 208 313 **1324** 218 244 203 287 **715** 221 |

- **The warm-up lasts about 38 s.** A profile of an earlier, disturbed run has the view's first fold and the blocks' verification there. Each collector also hands over the meters that have moved since its history.
- **A peak comes every 20 s,** which is the period of the editor's batch. The worst has the period of Q5 too. Neither is traced.
- **Between the peaks** the median is 150 ms, against 100 for `keyed`. That leaves little room under 250.
- **The history** takes 3.9 times the older plain run's time, where the mark is 1.5. `keyed` takes 2.4 times.

Later commits index the feed's exceptions, shorten the feed, stop the frames' coder early and number strays once. None of them has been measured at this scale. Neither has link-time or profile-guided optimisation, or any fault at the peak.
