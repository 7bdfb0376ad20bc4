# What the fixes cost the main job

Each file in [bugs/](bugs) has the cost of its own fix. This is their sum on the benchmark, with no tuning afterwards.

`516628f` and `b7bce3e` ran in turn, three times each, on one otherwise idle machine of 32 AMD EPYC cores. These are all the runs, and all of them count.

```sh
tallyfold bench --scale small --phases everything --seconds 20 --seed 77001
```

| | `516628f` | `b7bce3e` |
| --- | --- | --- |
| all bytes between nodes, KB/s | 200.6, 200.5, 200.8 | 202.2, 202.6, 201.1 |
| cores in use by the nodes | 2.05, 2.14, 1.93 | 2.62, 2.82, 2.63 |
| CPU seconds of the whole run, with its loading and checking | 184, 183, 179 | 193, 202, 186 |
| p99 of writes, ms | 53, 54, 51 | 53, 78, 53 |
| p99 of the slowest dashboard, ms | 57, 57, 56 | 57, 64, 59 |
| p99 of Q5, ms | 82, 92, 82 | 92, 97, 95 |
| bytes of disk for a stored row | 1.86, 1.84, 1.86 | 1.85, 1.84, 1.84 |

The nodes use about 30% more CPU under this load. That was not traced. The likely causes are the audit of segments, which begins half a minute after a start, and the witness that each node writes.
The second run of `b7bce3e` had one stall of a quarter of a second, which was not traced either.
