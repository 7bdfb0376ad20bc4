# A look-up of owners waits for no feed

*The lists of ceded keys that this entry names have since [gone](own-keys.md).*

**The problem.** With corrections, the small scale's p99 of writes was 292 ms, against about 180 without a key. Three in ten batches at a worker look a key up, and each then waited until the worker's feed had reached the gateway's snapshot.
That snapshot is no news for the worker, so its poll stayed held until its partition's next commit, or for 150 ms. Each look-up also began with three probes of the producer's home.

| small scale, `corrected`, one run each with trial patches | as it was | no probes | no wait | neither |
| --- | --- | --- | --- | --- |
| p99 of writes, ms | 295 | 283 | 203 | 180 |

Neither could just go. The wait kept a worker from [using a claim that the ledger had forgotten](bugs/replicas/worker-keeps-a-forgotten-claim.md), and the probes keep [new keys from a frozen home](bugs/keys/new-key-is-claimed-on-a-frozen-home.md).

## The guard

| option | |
| --- | --- |
| Have the gateway answer the poll at once. | Still a round trip and a page for each look-up, and a snapshot does not tell two histories apart. |
| Move the worker's high-water mark by the reply. | The request would have to show the former mark, and the feed and the relay would both move it. A worker would then set its rows aside for a claim that no row rests on. |
| Keep one position for the whole cache, and name it in every commit until the feed covers it. | Batches at home would pay for the look-ups of others, and a change of leader would cost the whole cache. |
| A field in the logged commit, tested by a rule. | Each replica's log would carry it for nothing: every tick shows its gateway's high-water mark already, so the leader holds whatever that gateway holds. |
| **A batch names the positions of its own look-ups, and the cache takes an answer only once the feed covers it.** | A batch at home sends the very message that it did. The gateway tests the positions before it submits the commit, and calls it stale if one is lacking. |

A position has a timeline, so a log that has grown as long again does not pass for the old one. The feed *covers* a position only on the same timeline. After a change of leader the few answers in flight are thus dropped, and looked up again.
Until the feed comes, which takes two seconds at most in a healthy cluster, other batches with the same keys look them up too.

**A wrong guess** was that claims are all that a worker remembers. A list of ceded keys raises the cession for which its commits vouch, and [had no guard](bugs/replicas/forgotten-owners-outlast-a-longer-log.md). It cannot wait outside the cache, since a refused batch needs it at once.
So the cache notes its position, commits to that partition name it, and the cession is lowered again if the feed does not confirm it. The position is that of the cession itself, which the feed has often passed already.

The claims' model now has a ledger that forgets a claim. It finds a misplaced row if a position passes for held once the log is as long. Forgotten cessions are tested only by a story.

## The probes

A node first asks who owns the unknown keys, which changes nothing, and probes and claims only for those that are left. New keys thus take a second call, about 8 bytes each, and one more read of the directory at one gateway.
With more than 8,192 unknown rows it probes first, as before, since three probes then cost less than asking twice. That bound is reasoned, not measured.

## What it gains

One batch with two keys of other partitions, at a worker in the stories' simulated time, with 1 ms for each message:

| | probes | ms |
| --- | --- | --- |
| from the cache | 0 | 16 |
| with a look-up, as version 11 does it | 2 answered | 170 |
| with a look-up now | 0 | 16 |

Until version 12 is finalized, a worker waits and probes as before.

## At the small scale

`tallyfold bench --scale small --phases everything`, old and new in turn, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Its host had other tenants, and *waited* is how many seconds its cores waited for the host's. No answer was wrong, and no request failed.
The new builds also have every other fix of this release, so this is not the change's gain alone.

`--variant corrected --seconds 80`, `bb7305f1` and then `733a1e05`:

| seed | p99 of writes, ms | counts | KB/s | cores | history, s | waited |
| --- | --- | --- | --- | --- | --- | --- |
| 7201 | 271; 145 | no; yes | 334; 316 | 2.31; 2.27 | 5.9; 6.8 | 3; 9 |
| 7202 | 251; 165 | no; yes | 301; 308 | 2.22; 2.50 | 6.8; 7.6 | 47; 22 |
| 7203 | 242; 161 | yes; yes | 306; 296 | 2.52; 2.54 | 7.5; 10.0 | 22; 68 |
| 7204 | 284; 144 | no; yes | 321; 280 | 2.43; 2.13 | 6.9; 9.1 | 19; 32 |
| 7205 | 237; **262** | yes; **no** | 307; 304 | 2.36; 3.05 | 7.0; 9.1 | 6; 212 |
| median | 251; 161 | | 307; 304 | 2.36; 2.50 | 6.9; 9.1 | |

An earlier comparison, of `bb7305f1` and then `20251794`, ran `corrected` for 120 s and plain for 60 s:

| seed | `corrected`: p99 of writes, ms | counts | cores | plain: p99 of writes, ms | KB/s | cores | waited, in both |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7101 | 268; 144 | no; yes | 2.36; 2.94 | 133; 140 | 150; 148 | 1.50; 1.31 | 18; 45 |
| 7102 | 238; 249 | yes; yes | 2.30; 3.13 | 138; 153 | 148; 148 | 1.37; 1.68 | 5; 314 |
| 7103 | 240; 223 | yes; yes | 3.16; 3.52 | 178; 149 | 150; 147 | 2.22; 1.89 | 114; 198 |

Every plain run counted. Seven of the eight new runs with corrections counted, against four of the old. The three new runs over 200 ms are the three that waited longest, and their queries were as slow.

**Two costs are not traced.** The history loaded more slowly in all five pairs; the second call for new keys is the first suspect. And the new build took more cores in six of eight pairs, though it also waited longer in seven, so up to a tenth more CPU is not excluded. Keyed commits now note their identities, which was never timed alone.
