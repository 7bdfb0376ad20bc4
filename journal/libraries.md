# What we borrow, and what we wrote

**The rule.** Ours is only what the product is: coverage, summaries and their coding, placement and
the merge. For everything else we took a library, and departed from that only with a reason.

| job | library | notes |
| --- | --- | --- |
| SQL, expressions, all that follows the aggregate | DataFusion 55.3, Arrow 59 | 55.3 and not 56: the crates that serve `pg_catalog` to psql work with it unpatched |
| consensus | openraft 0.10 | its traps are in [ledger.md](ledger.md) and [returning-voter.md](returning-voter.md) |
| the ledger's index | lsm-tree 3, which is fjall [without its journal](sealing.md#the-index) | checks a checksum on every block that it reads |
| long integer columns | pco | |
| exact totals of any size | dashu-int | not num-bigint, which allocates for every number: [many-groups.md](many-groups.md) |
| HTTP, command line, logs | axum, clap, tracing | |
| tests | sqllogictest, proptest, stateright | |

## Where we did not borrow

- **Distributed DataFusion.** Earlier research found that datafusion-distributed fails a query when
  any node fails and ships Arrow batches, 5 to 7 times our size for small results (24 rows of 8
  columns: 2,568 B as Arrow IPC, 368 B as delta varints). Ballista shuffles through files under a
  central scheduler. Neither can say what a partial covers.
- **DataFusion's arithmetic and casts.** Integers wrap, casts truncate, and timestamps drift into
  nanoseconds. Each would be a silently wrong answer, so they are functions of our own: see
  [sql.md](sql.md).
- **DataFusion's grouping (`new_group_values`).** It was the plan, and it is fast. But its keys can be
  read only by taking them out, and it is not `Sync`. A rollup must be read by many questions while
  it grows. Ours is a page of code on Arrow's row format and hashbrown.
- **datafusion-proto for fragments.** A dashboard's fragment is sent to every worker, so its size is
  a fixed cost of each query. Ours names columns and functions by number, and takes tens of bytes.
- **tonic.** See [transport.md](transport.md).
- **The DataSketches crate.** See [sketches.md](sketches.md).
- **turmoil.** It drops unsynced writes only for code on its own file shim, and simulates sockets
  where we wanted to lose, double and reorder whole calls. Once the disk was behind a trait anyway,
  tokio's paused clock was all that remained to borrow.

## What it costs

DataFusion is most of the build: about 11 CPU-minutes for a debug build and 57 for a release one.
Only `sql`, `query` and the crates above them depend on it.
