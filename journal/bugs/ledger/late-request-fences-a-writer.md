# ledger/late-request-fences-a-writer

**Showed.** CI failed once in the ledger's storm, at seed 7: a gateway's only writer was fenced. 1,500 more runs of that seed passed, since tokio picks the interleaving. One of about 1,350
other seeds failed in the same way: writer 12 had been replaced by a later one of its own node, which no running client had asked for. A gateway that meets this sends its batch again under
a new writer, so nothing is lost or doubled, but what its open transactions have staged is fenced.

**Cause.** Opening a writer closes the node's earlier ones, in the order of the log. A request that was given up, or that the node sent in its last life, could be held up and reach the log after its successor's.

**Fix.** The request names the writer of its node that the sender has seen, if any. If the node has a later one by then, the request changes nothing, and a sender that still waits looks again and repeats it.
The storm is unchanged. The other late commands of a gateway name the writer that they fence, and so cannot touch its successor.

**Cost.** One more kind of command in the log, `ReplaceWriter`. `OpenWriter` replays as it did.

**Test.** `a_late_request_of_a_gateway_s_last_life_does_not_fence_its_writer`, in the ledger's `tests/cluster/faults.rs`.

**Attack.** An independent check saw that test fail with `Fenced` five times of five without the fix. The rest it only read. Every writer that is given out has closed its node's earlier ones, as before. Each repetition follows a commit that the sender has applied, and needs another request of its node to have come between, so it cannot spin.
Other late commands are bound to an epoch, a layout, a time, a list of losses or a writer. A late `Move` [could displace a node](late-move-displaces-a-node.md). An operator's change whose outcome was unknown may still take effect late.
