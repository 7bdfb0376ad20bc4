# Where the build and CI spent their time

**The problem.** At `febcaf38` a cold release build took nine minutes on 32 cores, and `.ci/run` 45. No step had been timed.

All figures here are single runs on a virtual machine with 32 cores that other builds were using, so each comes with the load average.
CPU seconds are inflated too: the same three crates of DataFusion took 128 s of wall time to check at a load of 30, and 155 s of CPU at 55.

## The release build

| | wall | load | CPU | `sql`, start to end | the last crate |
| --- | --- | --- | --- | --- | --- |
| `febcaf38` | 749 s | 12 to 53 | 6,000 s | 303 s | 104 s, begun once `sql` had ended |
| two adapters, and a library with a tiny `main` | 437 s | 12 to 47 | 5,240 s | 78 s | 99 s, begun 22 s before `sql` ended; 82 MB of objects |
| and boxed futures | 777 s | 70 to 98 | 5,350 s | | 54 MB of objects and metadata |

- **Two adapters for sqlparser's visitors saved 225 s and about 760 s of CPU.** `Visit::visit` is generic, and 39 visitors and closures each had their own traversal
  of the whole syntax tree, much of it in one codegen unit. The copies of `stacker::grow` fell from 19,836 in that unit to 3,333 in the whole binary.
  `clippy.toml` refuses the direct calls. The price is two indirect calls at each expression, which was not measured.
- **The library saved about 20 s.** A binary waits for its dependencies' machine code, and a library only for their metadata.
- **Boxing took a third of the code out of the last crate, and saved no CPU.** The body of an `async fn` is compiled where it is awaited, so the last crate
  held the whole benchmark and part of Raft. That work has moved to crates that are built earlier. Its gain in wall time was lost in the load.

**The roofline** is 5,300 s of CPU on 32 cores, or 165 s. The critical path is longer. These are the seconds of CPU that each crate on it takes to write its metadata,
at a load of 55, and then the last crate's code generation and the link:

| up to `datafusion-datasource` | `-catalog` | `-catalog-listing` | `datafusion` | `sql` | `query` | `node`, `postgres` | `tallyfold` | the tail | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| about 85 | 55 | 23 | 77 | 19 | 17 | 8 | 25 | about 28 | about 340 |

Under clippy at a load of 20, DataFusion's three took 93 s in place of 155. Scaled by that, a quiet machine should need 210 to 270 s. That is arithmetic, not a measurement.

**Not done.**
- `sql` needs the `datafusion` crate itself in only four files (`session`, `steps`, `names`, `stream/evaluate`). If those were a leaf crate that `main` hands to the planner,
  our crates would compile beside DataFusion's slow three, which saves about a minute. Every maker of a `Planner` would need that argument, and `verify` would move to the leaf too.
- `opt-level = 0` for the parts of DataFusion that never run would save about 2% of the CPU. At level 1 their metadata took as long as at 3.
- Sqlparser's syntax tree, mostly its derived `Hash`, `PartialEq` and `Clone` and its `Drop`, is 59% of the machine code of `datafusion`, 45% of `datafusion-optimizer` and 31% of `sql`.
  DataFusion's `Expr` contains a piece of that tree, so only DataFusion can mend it.

## The tests

| profile | build: CPU; disk | `cargo test`, once built | `queries` | simulation | `end_to_end` | `store` |
| --- | --- | --- | --- | --- | --- | --- |
| level 0, on 16 cores | not taken | 811 s | 272 | 157 | 103 | 87 |
| level 1, load 26 | 6,590 s; 9.3 GB | 180 s | 45 | 26 | 59 | 10 |
| level 1, `lto = "off"`, no debug information, load 60 | 4,610 s; 6.2 GB, both with clippy | 237 s | 54 | 40 | 67 | 15 |

`Cargo.toml` has the second, and CI the third. With any optimisation, Cargo's default runs thin LTO among a crate's codegen units.
The third row's two settings were not timed apart. Assertions and overflow checks are on in all three.

**The tests against PostgreSQL used two cores of 32.** They ran `psql` as `nobody` for each query. To change the user, Rust's `Command` must `fork` in place of `posix_spawn`,
and glibc holds every arena's lock while the kernel copies the page tables of a process of 1.3 GB.

| at level 1, load 40 to 95 | of 72 tests |
| --- | --- |
| as they were | 39 had ended after 7 minutes, and the run was stopped after 14 |
| with jemalloc: the first guess, since 30 threads stood in `malloc` | no faster; stopped after 280 s |
| with large stacks: the second guess, since each statement mapped 64 MB | 42 had ended after 386 s; the grid went about three times as fast |
| large stacks, and only the server changes its user | **all, in 136 s** |

## CI

One cold run at a load of 50 to 85 took **948 s**, and 7,100 s of CPU without the clusters' nodes.

| build, beside clippy and all downloads | `cargo test` | Kafka, beside clients 45, backups 28, open bugs 27, documents 12 and console 11 | against PostgreSQL |
| --- | --- | --- | --- |
| 490 s | 237 s | 81 s | 137 s |

The outside suites take 204 s one after another, so running them side by side saves two minutes. Clippy took about four minutes, most of it on one core, and is now hidden behind the build.

**Nextest was not taken.** CI must run the README's command anyway, and all executables but four now end within seconds.
**Nor do the outside suites run beside `cargo test`.** That would save 81 s, but they have real clocks, and it takes every core.

## On an idle machine

One cold release build each, on another machine of 32 AMD EPYC cores: `febcaf38` took 551 s, and `39d35c82` took 377 s. So the mark of five minutes is missed, and the estimate of 210 to 270 s was too low.
