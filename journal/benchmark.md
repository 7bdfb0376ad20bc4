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
