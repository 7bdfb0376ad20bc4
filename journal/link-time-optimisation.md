# Link-time and profile-guided optimisation

## The problem

The plain run's profile is flat, so a gain that is spread over all code seemed the cheapest way towards its mark of 0.7 times the cores of `bb7305f1`.

## The runs

`7fa7f7dc` was built twice, and each build ran `bench --scale full --phases everything --warm-up-seconds 20 --seconds 40 --seed 7302` three times in turn, on 32 AMD EPYC cores that ran nothing else. The same binary drove both.

| release profile | cores | MB/s | history, s | a node's memory, MB | binary, MB |
| --- | --- | --- | --- | --- | --- |
| as it is | 7.88, 7.52, 8.38 | 5.37, 5.33, 5.35 | 32.6, 32.8, 35.0 | 143 | 345 |
| `lto = "thin"` | 7.71, 7.99, 7.98 | 5.34, 5.39, 5.35 | 32.8, 33.6, 35.1 | 156 | 380 |

## The choice

The profile stays as it is. Thin link-time optimisation gains nothing that three runs can show, and it makes the binary and each node's resident memory a tenth larger. Its build time was not measured by itself, since the builds ran side by side.

`lto = "fat"` was not tried. It optimises the whole program on one thread, which the README's first command would have to wait for.

## Profile-guided optimisation

A first attempt produced no merged profile, and its logs were not kept. The second used an `llvm-profdata` of the compiler's own version, 22.1.2.
`717e9923` was trained on `bench --scale small --variant corrected --history-hours 6 --phases everything`. Each build then ran the full scale's `corrected` three times in turn, for 40 s after 30 s of warm-up, with seed 70010.

**The host took cores from all six runs**, and none counts. Each began with a backlog of writes, so they show the cost of a reading under overload, and say little of latency.

| build | CPU for a reading, µs | history, s | a node's memory, MB | the cores' wait for their host, s |
| --- | --- | --- | --- | --- |
| as it is | 15.54, 9.38, 9.03 | 116, 101, 91 | 175–177 | 1,543, 703, 434 |
| guided | 9.35, 8.12, 7.65 | 90, 102, 89 | 116–118 | 1,087, 641, 275 |

In the two calmer pairs a reading took 13 and 15% less CPU, though the guided build also waited less for its host. A node's resident memory fell by a third, and the binary from 359 to 312 MB.
That would take `corrected` from 1.35–1.50 times the cores of the older plain run to about 1.2, where the mark is 1.1.

It is not used. The instrumented build and the training took 14 minutes beside an ordinary build, and the guided build 9, where the README's first command takes 8 on the same cores. It also needs `llvm-profdata`, which a machine with only Rust lacks. A packaged release should have it.
