# Link-time optimisation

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

**Profile-guided optimisation is still unmeasured.** The one attempt produced no merged profile, and its logs were not kept. It needs `llvm-profdata` and two builds, so only a packaged release could have it, and not a machine with only Rust.
