# The timings of 0.2

*This is about work that was [never released](unreleased-work.md).*

`febcaf38` (0.1), `68213a28` and the first version, `352db3a`, ran in turn on 32 AMD EPYC cores, each with its own benchmark and the seeds 767424164 to 767424166. These are all the runs, and no answer was wrong.
Since `68213a28`, only [the retry of an expiry](bugs/ledger/lost-call-holds-an-expiry.md) has changed.

Other tenants took much of the host in the first two rounds, which may be why 0.1 missed its limits there. The third was quiet.
The small scale ran for 40 s after 10 of warm-up, the first version for 20 s, and the full scale for 60 s after 20.

| | KB/s | cores | mean node, MB | p99 of writes, ms | of the slowest dashboard | of Q5 | count |
| --- | --- | --- | --- | --- | --- | --- | --- |
| small, `352db3a` | 147,293; 151,771; 179,385 | 30.8; 31.0; 31.3 | 709; 769; 808 | 864; 908; 791 | 17,655; 18,012; 12,678 | 5,272; 5,528; 5,861 | none: 934, 694 and 205 queries failed |
| small, `febcaf38` | 202.0; 200.6; 201.2 | 2.85; 2.57; 2.38 | 132; 132; 134 | 55; 54; 50 | 58; 59; 55 | 103; 93; 96 | all |
| small, `68213a28` | 139.0; 140.0; 139.9 | 1.25; 1.23; 1.08 | 155; 156; 157 | 136; 139; 137 | 123; 121; 120 | 146; 165; 134 | all |
| full, `febcaf38` | 6,064; 6,034; 5,996 | 18.5; 18.5; 15.3 | 117; 116; 116 | 291; 174; 106 | 731; 296; 177 | 1,176; 1,341; 880 | the third |
| full, `68213a28` | 5,549; 5,563; 5,499 | 9.55; 10.6; 8.66 | 129; 130; 129 | 165; 190; 153 | 165; 183; 139 | 636; 778; 585 | all |

The full scale is at 1.27 times its floor, where the aim was 1.18 and 7 cores. The small scale's p99s have more than doubled, which is the price of [the longer beat](one-beat-for-a-batch.md). Memory has grown by 11 to 18%.

The [variants](corrections-at-the-mark.md), [the fleet](national-fleet.md), [saving](fixed-cost-of-a-batch.md) and [the peers](rooflines-of-aggregation.md) have their own runs.
