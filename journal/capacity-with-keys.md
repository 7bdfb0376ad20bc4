# What a keyed table carries

**Question.** `bench --scale full --variant corrected` failed most of its writes on `02dc40cf`. How much does such a cluster carry, and does it stay right beyond that?

**Method.** `tallyfold bench --scale full --variant corrected --seed 5 --phases everything --warm-up-seconds 120 --seconds 60`, on a machine of 32 cores that ran nothing else. That is 600 nodes, 40 million meters and 300 queries a second.
The lower rates had `--readings-per-s` and `--history-hours 2`. Each row is one run, and the two builds took turns.

| readings due a second | build | saved a second | writes that failed | queries that failed | p99 of writes; of Q1, s | cores |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000,000 | `02dc40cf` | 334,000 | 85% | 87% | 19.5; 20.4 | 28.7 |
| 2,000,000 | `fc4115ef` | 612,000 | 72% | 66% | 13.6; 19.7 | 27.9 |
| 500,000 | `02dc40cf` | 361,000 | 20% | 80% | 22.1; 20.4 | 29.2 |
| 500,000 | `fc4115ef` | 494,000 | none | 52% | 9.6; 19.8 | 28.7 |
| 200,000 | `02dc40cf` | all | none | 24% | 3.8; 17.1 | not kept |
| 200,000 | `fc4115ef` | all | none | none | 0.48; 0.75 | 16.5 |

No answer was wrong in any run. At the two higher rates the machine has no cores left, and the first failures were requests that the client never sent, since too many were unanswered. No request to `fc4115ef` took over 23 s.
Even the lowest rate misses the benchmark's 250 ms. To carry more is speed work.

## After the overload

`tests/promises/benchmarks/overload-ends.py` ran twice on `7b64829c`, on such a machine: three minutes at 2,000,000 readings a second, and then none. In the last minute 71% and 72% of the writes failed, and no answer was wrong.
Both times, one second after the load's last request had ended, every gateway said `healthy`, saved a row in a new keyed table and summed all readings by district (P44). The longest write took 17 s, and the longest Q1 22 s.
