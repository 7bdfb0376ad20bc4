# ledger/sole-voter-with-its-old-seeds

What was left of [sole-voter-backup-serves-alone](sole-voter-backup-serves-alone.md). Also the case ledger/sole-voter-seeds-only-itself.

**Showed.** A cluster grew from one node to three, and the first was put back to when it was alone. It counted 5 of 10 confirmed rows, even while the two others were running.

**Cause.** Only its seeds could tell it of later voters, and nothing made sure that they named any. Seeds that named only the node itself passed the check for growth.
`cluster up` left just such a `node.toml` behind until the next `cluster start`; we found that when the control of our own case failed. A seed that was a plain worker counted as knowing nothing later, unasked.

**Options.** The disk cannot know, so the word must come from outside it.

- Notice a copy by its inodes or birth times. A snapshot of a volume keeps both.
- Write the later voters beside the settings. That folder is often read-only, and is put back with the rest of a machine.
- Give no vote to a node that the seeds do not name. A disk that knows of other members asks them anyway, so that would stop sound clusters for nothing, and workers could not be promoted.

**Fix.** Three parts, in `consensus/sole_voter.rs`.

1. The only member admits no other until its seeds name another node. `cluster up` restarts it with the new seeds when it grows a cluster of one.
2. Its settings may be as old as its disk. So every 300 ms a leader greets the replicas that do not answer it, and a replica without a leader greets all. A sole voter listens for 1.5 s after a restart, and takes a greeting as an address and as testimony.
3. A seed that is a worker is asked what it has seen.

**Cost.** A sole voter serves 1.5 s later after a restart, though not at its founding. A sound cluster sends no greetings.

**The limit.** If disk and settings are both from when the node was alone, and no other replica reaches it within that time, it has everything that a single node has after a restart, and serves.

**Test.** The two cases, and `sole_voter` in the ledger's suite `cluster`, whose three tests fail without the fix.
