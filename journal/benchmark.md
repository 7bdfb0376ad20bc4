# Measuring bytes, and checking every answer

The benchmark ([docs/benchmark.md](../docs/benchmark.md)) has two hard parts: a count of bytes that the engine cannot get wrong in its own
favour, and a check of 300 answers a second over 38 million rows, or 470 million, that does not outlast the run.
All times here were taken on a 32-core machine that other work kept busy.

## Whose count

| option | why not, or why |
| --- | --- |
| the nodes' own counters | They are the thing to be checked, and know nothing of headers or ACKs. |
| the loopback interface's | It also carries the clients, and any other cluster on the machine. |
| a packet capture or a firewall counter | Needs root. |
| running `ss` now and then | Misses sockets that close between two looks, and needs a package. |
| `sock_diag`, listing open sockets and listening for destroyed ones | Chosen. Its test also passes as an unprivileged user. |

In steady phases the nodes' payload was 99.9% to 100.0% of the kernel's. It was 98.5% with the cluster overloaded, so the two are
allowed to differ by 3%. Headers are no detail: at the small scale they were 9.7 KB/s of an idle cluster's 11.8, and 110 of the 496 KB/s under ingest.

A first asking is the bytes until its answer less the idle *rate* times that time. Heartbeats come in bursts, so a small figure is
uncertain by about one round of them: a question that moved no query payload at all measured 755 B, its read of the ledger included.
The report gives the payload beside it for that reason.

## The check

Rows are never stored. A reading is a hash of the seed, the meter and the batch, which takes 10 to 18 ns; with the meter's id and the
Arrow body it takes 84 ns at the full scale, or a sixth of a core for 2M readings a second.

Recomputing each answer alone would scan 19M rows for each Q3 or Q4. Keeping the rollup's cells in the checker would be fast, but would
share the engine's idea, and perhaps its mistakes, and would not serve Q5 to Q8. Instead the answers to one question are sorted by
snapshot and compared during one sweep over the batches, by one piece of code for all nine kinds. A small-scale run's 1,434 answers took 1.5 s.
The full scale has not been tried.

## Choices that make the figures harder

- Requests go to the gateways in turn. Keeping a collector or a dashboard to one gateway would flatter any cache.
- First askings forbid caches. Asking at different gateways would not do, since workers may cache too.
- Latency counts from when a request was due, and a request that could not even be sent is a failure.

## What an overloaded cluster looks like

The first version of the engine could not carry the small scale's queries. With 512 out at once, nearly all took the whole timeout, and only
2.4 a second ended within the 10 measured seconds; at rest, with 64 clients, it answered 133 a second. So what a collapsed cluster "carried" understates
what it can do, and its MB/s mean little. Use `peak-queries`, or a lower `--queries-per-s`, to compare with such a version.

## The deep scale

The engine had been measured for minutes, and its costs after a day were known only from a driver outside the repository. `bench --scale deep` now takes them.

- **CPU comes from each process's clock**, not from `/metrics` or `/proc/PID/stat`. A scan at 0.3 ns a row over an hour takes 10 ms, which is one tick of the latter, and a scrape would count itself.
- **Rest is more than little CPU.** Compaction runs at a low priority, and on a busy machine may get no core for a while. So a thread that stays runnable also counts as work.
- **Going past the retention takes a false clock, but only to create the table.** Its first watermark comes from the clocks and later ones wait for the data, so the nodes are measured with their true clocks.
- **A restarted gateway fetched only 1 KB**, which looked like a fault in the measurement. Three nodes have one partition, and a gateway then keeps no key directory. With twelve it fetches 0.32 MB for 200,000 meters.

One run of `54f7501` on a busy machine, with `--history-hours 6 --checkpoints 1 --seed 1`, and one with `--web-log`:

| | 1 h | 6 h | DuckDB 2.0.1 |
| --- | --- | --- | --- |
| saving a reading, CPU | 2.6 µs | 2.8 µs | |
| a stored row; written to disk for it | 2.0 B; 16 B | 2.0 B; 17 B | 6.0 B |
| a worker's files; a node's own memory | 42; 144 MiB | 239; 393 MiB | |
| Q5, ns a row | 13 | 13 | 28 |
| stats by tariff; by feeder | 107; 43 | 130; 56 | 191; 226 |
| count and sum by tariff; by minute | 87; 25 | 95; 17 | 6.3; 11 |
| the top 100 meters | 39 | 31 | 19 |
| one meter over all history, CPU | 163 ms | 954 ms | |
| all history by district and day | 14 ms | 12 ms | |
| a repeated dashboard query, CPU | 3.8 ms | 3.5 ms | |
| all killed: until Q3 is answered; CPU until quiet | 7.3 s; 10 s | 4.1 s; 72 s | |
| refilling a worker: until healthy; bytes a row | 8 s; 5.1 | 44 s; 5.1 | |
| the web log's eight queries, ns a row | 19 to 95 | | 2.8 to 22 |

The client takes 0.15 µs of CPU for a reading, on all cores.
