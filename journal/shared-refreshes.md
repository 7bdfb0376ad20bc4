# Many gateways, and many sites

## The problem

Behind a load balancer every gateway caches the same partials, and each asked every changed partition on every beat. Twelve gateways in three sites moved 1.9 times the bytes of three.
With nine sites most partitions have no replica in a gateway's own, so each of their partials crossed by itself: 1.7 times the bytes. The aim for both was 1.5.

## Options

| option | verdict |
| --- | --- |
| Pass a whole query on to one gateway | An answer is far larger than what has changed in it. Not built. |
| Pass on the merged delta of states | Each gateway would still keep the sketches and finish the groups. Not built. |
| One gateway in each site refreshes, and sends the others the finished groups that have changed | Built: `share_refreshes = site`. |
| **One in the cluster does, if a view serves the partial** | Chosen. Without a view, the other sites would have to scan the whole window once the hub's site was lost, so that stays by site. |
| All workers of a site follow the ledger through its first gateway | Built, and taken out before it was committed. With that gateway frozen, requests waited 0.8 to 2.0 s, against a limit of 0.7. |

A subscriber learns from its own ledger how fresh an answer must be, so a hub can delay it but not make it stale. If the hub falls silent or declines, it asks the workers again.

Finished groups looked too large at first, since any change to a double takes six bytes. But a mean and a variance follow from the count, the sum and Σx², which grow only a little.
A [patch](../crates/query/src/gateway/cache/shared/patch.rs) sends those, and how far each double is from what follows. Seven statistics take about 10 B instead of 30.

**Merging by site.** Three or more pieces of another site go to one merger there. Groups that are finished where they are stored do not, since a merger could only carry them once more.

## What each gains

`cluster up --nodes 27 --sites S --gateways G`, and then `bench --cluster DIR --scale small --history-hours 3 --phases everything --warm-up-seconds 12 --seconds 20`.
These are KB/s in all, and of those between sites, from single runs on a machine with a load of 120 to 230. Sites had no delay between them.

| | 3 sites, 3 gateways | 3 sites, 12 gateways | 9 sites, 9 gateways |
| --- | --- | --- | --- |
| before | 174; 102 | 334; 138 | 292; 251 |
| three regions, and merging by site | 170; 102 | 336; 143 | 272; 198 |
| and a hub in each site | | 275; 157 | |
| and one hub | 163; 106 | 245 and 280; 168 and 191 | 204; 162 |

The payload of queries with twelve gateways fell from 52 to 24 KB/s. The p99 of a dashboard stayed between 130 and 175 ms.
The two runs with twelve differ by [false trials of bypass](bugs/ledger/light-load-begins-trials-of-bypass.md).

With that mended, the one run of each that kept its latency gave 166 KB/s for three gateways and 226 for twelve, which is 1.36 times. In all others the machine was starved:

| KB/s, and the p99 of Q2 | 3 sites, 3 gateways | 3 sites, 12 gateways | 9 sites, 9 gateways |
| --- | --- | --- | --- |
| before | 184, 0.2 s | 369, 11 s | 322, 6 s |
| after | 199, 0.9 s; 343, 14 s | 332, 3 s; 371, 12 s; 369, 20 s | 270, 1.4 s; 788, 17 s |

Requests failed wherever the p99 was over ten seconds, and no answer was wrong. **Starved, sharing gains nothing**, probably since a subscriber leaves a hub that takes over a second.
Three alternating runs on a quiet machine are still owed.

**One hub moves more bytes between sites** than none does, if each site has all partitions, and adds a round trip between them. Where that matters more than all bytes, choose `site`.

What is left grows with the gateways because each has a copy of the ledger: 44 KB/s for twelve against 21 for three, and their headers.

## Calm and starved, on six cores

*This is about work that was [never released](unreleased-work.md).*

The same command, in turn, on six cores that only compilers shared. All runs kept their limits on latency, and no answer was wrong.

| KB/s | 3 sites, 3 gateways | 3 sites, 12 gateways | 9 sites in 3 regions |
| --- | --- | --- | --- |
| first round | 145.7 | 203.5, or 1.40 times | 191.2, or 1.31 times |
| second round | 144.7 | 203.7, or 1.41 times | 188.9, or 1.31 times |

Busy loops on the same cores starve a cluster at will. With 150 of them the guess above proved to be only a part: the ledger's payload grew most, from 20 to 56 KB/s with three gateways and from 40 to 122 with twelve.
The code has three ways in which being late makes more work:

- A slow round of consensus was taken for distance, and shortened the beat to 35 ms.
- A commit that missed its beat took an entry of its own, and each entry goes to every gateway.
- A subscriber left a slow hub, and gathered its whole partial again.

Now a node whose threads wake 10 ms late keeps the long beat, lets late commits wait for the next, and waits up to eight times as long for its hub. One run of each, with 60 busy loops:

| KB/s in all; of the ledger; failures of 1,800 Q2 | 3 gateways | 12 gateways |
| --- | --- | --- |
| before | 228; 28; 333 | 336; 52; 307 |
| after | 201; 23; 66 | 347; 45; 172 |

The later build also has cheaper frames, which take as much off the ledger when it is calm. So **no gain in bytes is shown under starvation**, and twelve gateways moved 1.7 times the bytes of three.
Half of those bytes are headers. The probes of overdue calls are the next suspect, since each gateway sends its own after 60 ms.
