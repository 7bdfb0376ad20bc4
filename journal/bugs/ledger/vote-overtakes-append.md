# ledger/vote-overtakes-append

**Showed.** Both followers' logs were slow to sync, and their vote files were not. They lost the leader, which still heard one of them, and held an election. The client got a 200 for a batch that only the leader had synced.
After a power loss that also cost the leader its disk, the batch was gone, and the cluster called itself healthy.

**Cause.** openraft counts all writes as one sequence, in which a later vote outranks every earlier append. When `save_vote` returns, it therefore answers each append that was waiting for the disk.
Our ballot has a file of its own, and `save_vote` wrote that beside the queue of appends.

**Fix.** `save_vote` first puts a barrier into that queue and waits for it, also when it will write no file. If an earlier append has failed, so does the vote.
Writing the ballot into the log's own files would order them too, but would change the format for nothing. Waiting for `Log::synced(last)` would not do: after a truncation the synced id can outrank entries that are still queued.

**Cost.** A vote waits for at most two syncs of the log. A barrier with nothing before it does not go to the disk. That wait is not counted in the time that an election is left to run, since the others' queues drain meanwhile.

## The rest of the contract

Read against openraft 0.10.2. Four things move its mark of what is flushed: an append's callback, a vote, an installed snapshot, and a step that waits for the mark before it.

| the library asks | ours |
| --- | --- |
| an append is readable at once, and its callback means synced | holds; a failed sync calls no callback and ends the incarnation |
| a truncation is ordered with the other writes | it reaches the disk only with the next append. A crash before that brings back entries which conflict with a later leader's, and so were never committed: the log of a follower that had not heard that leader yet |
| a purge leaves no hole, and follows a durable snapshot | it follows a checkpoint. Files that a power loss brings back lie below that, and reading skips the gap |
| an installed snapshot is durable on return | holds. It may overtake queued appends, but then releases only replies for entries that it contains. No vote overtakes it, since the purge that waits for it holds up the library's queue |
| a vote is durable on return | the ballot is. Whether it had won is not kept, on purpose |
| `apply` publishes before it responds | holds |
| `save_committed`, or no reads until recovery | every read asks a quorum first |
| a range is read whole and atomically | one lock |

## Why the simulation had missed it

Each disk job took 0 to 4 ms, and `slow_disk` slowed all of a machine's jobs alike, so a vote could never finish an election's length before an append.
A job runs at one stroke and cannot wait in its middle. We weighed three ways to stall one file:

- Run each job on a thread that hands control back at a sync. Jobs hold locks through their syncs, so the one thread of the simulation would deadlock.
- Guess from a task's last job which file its next will sync, and delay that beforehand. It misses the first, which is the one that matters.
- Run the job, tell its caller late, and let its last sync take effect only then. This is `MemoryMachine::slow_syncs`. What a job notes in memory after that sync is seen too early by other tasks; no seed has failed by that.

Seeds from 8,000,000 on stall about half of the files, cut the leader off, and then cut the power and wipe one disk. Without the fix, two of the first 40 lost data: 8000025 an acknowledged batch, and 8000007 an offset.

In two more a node stayed silent, and we first counted those as finds. But 8500008 did so with the fix. A store syncs all its log files in one job when it opens, and their delays added up to over a minute, which ran on after the fault was said to have ended.
The end of a stall now finishes the syncs that are under way.

**Wrong guess.** Our first test only muted the leader, and passed without the fix. The candidate's request reached the leader and unseated it before the false acknowledgement arrived. The leader must hear a voter and not the candidate.

**Test.** The case of this name, and `write_order` in the ledger's suite `cluster`, which loses the batch without the fix.
