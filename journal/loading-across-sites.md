# Loading a history across sites

**The problem.** [At the full size](where-the-time-goes.md) the history took 99 s with a key and 93 s without, while the workers were 80% idle. That is 215 of its 20,000 batches a second, and 1.2 s for each of the client's 256.

## What bounds it

| suspect | evidence | verdict |
| --- | --- | --- |
| The window of copies | Small plain batches passed at 720 a second with a round trip of 30 ms, on four busy cores. | A wrong guess. It is unchanged. |
| The window of backlogs | All of that history's batches end at one time, so none is a backlog. | Not in play. |
| **The benchmark's client, by its bytes** | A batch was 1.26 MB of plain Arrow. One machine sent 25 GB through a tunnel, at 270 MB/s. Only this is the same with a key and without. | The likeliest bound of both runs. **It is inferred:** that link was not measured. |
| **The window for new keys** | A gateway claimed 32,768 keys in a round of about 110 ms. So 40 million take 45 s at least. | The next bound with a key. |
| **The client, by its requests in flight** | A producer's first keyed batch takes about ten round trips: a home, a probe, a claim, copies, a turn and a commit. | 256 allow about 600 a second. |
| The thread that applies the log | It took 0.53 µs a key on each replica, at three million keys. | At least 20 s at the full size. It remains. |

## What changed

- The window for keys is a [gauge](../crates/host/src/gauge.rs), like those for batches, between its old width and four times that. While it is half full its commands skip the beat, which would pass for a queue. At eight times, starved nodes queued claims for 3 s.
- A plain new key no longer has details made and compared, which took a sixth of that thread. This was not timed alone.
- The client compresses bundles of readings by zstd at level 1: 197 KB for 1,259, for about 1.1 ms of its CPU and 0.5 of a gateway's. Level -3 gave 356 KB and was no quicker. It keeps 640 in flight.
- A small compressed batch counted only for its body while it waited. It now counts for what it has grown to.
- `load` compresses too, and sends eight batches at once.

## Figures

These are seconds on four cores of a machine with a load of 40 to 430, in turn. The new build still had the wider limit on keys.

| history | round trip, ms | before | new nodes, old client | both new |
| --- | --- | --- | --- | --- |
| `corrected`, 6,000 collectors of 50 meters, 6 nodes | 100 | 22.0, 21.4 | 21.9, 21.2 | 11.0, 10.0 |
| `keyed`, three million keys with two readings each, 3 nodes | 200 | 31.4, 23.8, 20.8, 20.3 | 18.6, 17.4, **28.1**, 16.7, 16.1 | 12.2, 8.9, 10.2, 8.6 |
| `corrected`, 800 true batches, 6 nodes, short of CPU | 30 | 8.8, 8.0 | 6.0, 8.2 | 7.1, 8.9 |

The second line's one partition is overloaded too, and its slow run was not traced. On loopback, compression only costs.

| `load` of four million rows, 30 ms | before | compressed, 4 jobs | **8 jobs** | 16 jobs |
| --- | --- | --- | --- | --- |
| plain | 7.4, 7.0 | 7.1, 7.5 | 5.0, 4.7 | 3.3, 2.9 |
| keyed | 10.6, 10.3 | 12.2, 10.3 | 7.0, 5.6 | 6.0, 4.9 |
| the command's memory, MB | 130 to 210 | the same | 180 to 280 | 250 to 320 |

Sixteen would need four times the old link for rows that do not compress, or time out.

**One cost is not traced.** In the phase `backfill` on nine nodes, live writes had a p99 of 350, 315 and 322 ms, against 228, 267 and 269, and a median of 163 against 157. Dashboards were the same.
That history has only 800 batches, so both of a producer's are now in flight together, and the runs were so short that each live batch was its producer's first. One run each of the old client with new nodes, and of the new client with old ones, had 283 and 337 ms, so it seems to follow the client.

## Not done

- The phase `catch-up` was not run, since 27 nodes did not start on the busy machine, with either build.
- `kafka` gains only by the window for keys. Each of its rounds still waits for two commits in turn, as each batch of `load` does.
- A backlog that brings new keys claims them inside the window of backlogs, where that passes for a queue. It was read from the code, and not timed.
