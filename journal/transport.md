# Calls between nodes: our own framing, not gRPC

**The problem.** Tallyfold is judged by all bytes between nodes, headers included, and most of its
messages are tiny: a heartbeat, a commit, "nothing has changed". At that size the envelope is the
cost. The same layer must also run, unchanged, inside a seeded simulation.

## The options

Bytes for one round trip with empty bodies. Ours were measured on loopback (2,000 calls back to back,
30 spaced, 500 bursts), from `TCP_INFO` and the interface's own counter, which agreed to the byte.
The gRPC figures are from the earlier research, and were not measured again.

| | payload | packets | with 52 B of headers a packet |
| --- | --- | --- | --- |
| tonic, a unary call | 97 | | |
| tonic, a message each way on a long-lived stream | 28 | | |
| ours, back to back | 16 | 2 | 120 |
| ours, 100 ms apart | 16 | 3 | 172 |
| ours, ten calls ready at once (for each) | 7.1 | 0.23 | 19 |

Our 16 bytes are 15 of framing and one that says `Ok`. Eight of the 15 are checksums, which gRPC does
not have. Opening a connection and making its first call takes 598 bytes in all.

## Why ours

The 28 bytes of a gRPC stream buy only a pipe. Call numbers, cancellation, and cutting up a large
message so that a heartbeat can pass it would all have to be built on top, and those are nearly all
of `crates/net/src/tcp`. Unary calls give them for free, at six times our payload. Owning the socket
also gives three things that matter more than the framing:

- **Sharing packets.** Headers are 87% of a lone call. The writer yields once before it writes, so
  that calls which are ready together leave together: 19 bytes each instead of 120.
- **One connection a pair**, used in both directions, so that acknowledgements ride on data.
- **The kernel's own counters** for each socket, against which our meter is tested.

The price is some 1,200 lines that we must get right ourselves, and no off-the-shelf tools.

## What the numbers say to those above

A call that stands alone costs 172 bytes, of which 16 are ours: the third packet is the delayed ACK of
the reply. So a protocol saves bytes by sending *fewer* messages, not shorter ones. Shaving the
framing further (no checksum, say) would gain under 5%. [small-messages.md](small-messages.md) tells how messages came to share packets.

## Finding a dead link without pings

Keep-alive pings would be most of what an idle cluster sends, so there are none. A ping is sent only
after 400 ms of silence while an answer is owed, or when the kernel is retransmitting.

The obvious next step, closing a connection whose ping goes unanswered, punishes a node that is only
slow: all its calls would fail just when it is busiest. Instead a second connection is dialled, and
the first is closed only if the second works while the first stays silent. A new connection also makes
the other side ping its older ones, which rescues a long poll whose reply was lost in the cut.

With the interface taken down under a waiting call, for 1, 3, 7, 14 and 20 seconds, calls succeeded
again 430 to 670 ms after it came back. TCP's own retransmissions, doubling from 200 ms, would be
13 seconds apart by the end of the longest cut.
