# Small messages: fewer packets, and only their news

[A later entry](one-beat-for-a-batch.md) changes the beat, the ACKs and the reply to the third copy.

**The problem.** Under the small scale's whole load the nodes sent 335 KB/s, of which 144 were TCP/IP headers and 98 were
small messages of the ledger, the feed and queries. A capture of the loopback interface showed what the 2,770 segments a second were:

| | segments a second | bytes in a message | now |
| --- | --- | --- | --- |
| a copy, and its reply | 574 | 305, 2 | 549 |
| an append or word of a commit, and its reply | 535 | 152 or 18, 2 | } 487 |
| a gateway's tick, and its reply | 149 | 47, 8 | } |
| a fold, and its reply | 495 | 44, 88 | } 494 |
| a page of the feed, and the next poll | 468 | 63, 12 | } |
| bare ACKs | 536 | | 351 |

Hardly any packet held two messages, though many messages left within a millisecond or two of each other on the same connection.

## Lingering

A request may say how long it and its reply can [linger](../crates/net/src/request.rs): they are queued at once, and leave with whatever
goes that way next. No protocol changed, and no rule about who may answer.

- **The feed.** News of a batch matters when a question needs it, and the question nearly always comes from the gateway that the worker
  polls. So the page leaves with the fold, and the next poll with the fold's reply. Without queries they leave with the next copy and its reply.
  A worker that is asked for news it lacks *hurries* its poll, which takes a round trip within the site: 2 to 9 of 230 polls a second. One
  that has had to four times in a row stops lingering for 20 s. A new catalog or layout never lingers.
  The price is that a replica may learn 400 ms later that it has missed a copy.
- **Word of a commit** leaves with the reply to the gateway's tick, and its own reply with the next tick.

We had planned to put entries into the fold itself. That would have given the store a second source of truth, and saved the same packets.

Two things kept packets from being shared, and both were surprises. A node that had dialled another twice, once as a seed, might send
on one connection while it was asked on the other; both ends now rank them alike. And Linux stops delaying ACKs once it has waited
in vain, so that 192 of the 217 replies to copies that drew a bare ACK drew it at once; the writer now turns delaying on again each time.

## Echoes

Each connection [codes a small message against the last ones of its kind](../crates/net/src/tcp/header_compression.rs), a byte at a time. Replayed on the capture:

| bytes in | an append | a tick | a poll | a page | a fold | its reply | a copy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as encoded | 114 | 47 | 12 | 63 | 44 | 88 | 305 |
| on the wire | 47 | 20 | 1.6 | 28 | 5.1 | 50 | 286 |

A commit is now about 23 bytes, of which 16 are its digest. Coding takes 2 to 3 µs a message, and a connection keeps at most 2.6 KB
for each kind of message that has passed. Packing each message by hand was the other option. It would have been a second format for every
type, and could not have left out what only the connection knows, such as the last snapshot.

Tried on the same capture, and all within 2% in total: faster learning, a wider notion of "a little more", giving up sooner, and looking for a new
place after every wrong guess (the worst).

An answer's "bytes moved" still counts messages as encoded, so it now overstates small ones. The meters count the wire.

## What it came to

| KB/s, one run each | all | TCP/IP | ledger | feed | copies | queries |
| --- | --- | --- | --- | --- | --- | --- |
| before | 335 | 144 | 41 | 21 | 93 | 37 |
| lingering and echoes | 243 | 106 | 20 | 11 | 90 | 16 |
| and [ticks on the leader's beat](ledger.md#one-beat-for-all) | 236 | 101 | 18 | 10 | 89 | 18 |
| the same, when the machine was quieter | 228 | 94 | 18 | 10 | 91 | 15 |
| roaming, now | 247 | 100 | 18 | 10 | 98 | 21 |
| scattered, before | 1,055 | 146 | 41 | 21 | 95 | 752 |
| scattered, now | 917 | 94 | 18 | 11 | 89 | 705 |
| ingest alone, before | 265 | 113 | 40 | 21 | 91 | |
| ingest alone, now | 179 | 68 | 18 | 9 | 85 | |

An idle cluster went from 12.8 to 11.8 KB/s. Most of these runs were on a busy machine. Three more of the last version, starved of CPU, took 249, 272 and 327 KB/s. In the last two
distinct counts were no longer exact, so we believe that batches of the history had missed their homes and made strays.

## Left alone

Each of these would save 1 to 2%, by estimate, and give up some slack: not waiting for the reply to the third copy; sending the two voters
that a quorum does not need their entries late; and sending a replica only half of a copy's digest. Most of the remaining bare ACKs answer
the last message of an exchange, and Linux sends those after 40 ms whatever we do.
