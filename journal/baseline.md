# The baseline

Commit `352db3a` is the first version that passed the fault tests, before any work on moving fewer bytes. Every later gain is measured against it.

It and `ea25fc3` ran in turn on one otherwise idle 32-core machine, three times each, with a new seed for each pair:
`tallyfold bench --scale small --phases first,everything --seconds 20`. Figures are medians; [performance](../docs/performance.md#the-small-scale) has every run.

| | `352db3a` | `ea25fc3` | times less |
| --- | --- | --- | --- |
| all bytes between nodes | 149.0 MB/s | 0.336 MB/s | 443 |
| queries carried, of 300 a second | 181 | 300 | |
| payload of a query | 815 KB | 128 B | 6,400 |
| copies | 322 KB/s | 92 KB/s | 3.5 |
| first asking of Q1 | 155 KB | 1.5 KB | 103 |
| Q1h | 1,208 KB | 8.0 KB | 151 |
| Q2 | 324 KB | 5.8 KB | 56 |
| Q3 | 8,492 KB | 40 KB | 212 |
| Q4 | 75 KB | 24 KB | 3.2 |
| Q5 | 146 KB | 5.0 KB | 29 |
| p99 of writes | 932 ms | 60 ms | 16 |
| p99 of the slowest kind of dashboard | 18 s | 72 ms | 250 |
| cores | 30.9 | 2.9 | 11 |
| a stored row | 5.27 B | 1.58 B | 3.3 |

The baseline's runs do not count. It took all the readings and gave no wrong answer, but filled the machine at 181 queries a second and failed 12 to 18% of them.
Its 149 MB/s is for what it carried; the whole load would have been about 245. Of its bytes 99% were queries', which are now 11%.

What got worse: the fullest node holds up to 1.34 times the mean instead of 1.18, the history loads in 5 to 6 s instead of 3 to 4, and the ledger and its feed send 6% more.
