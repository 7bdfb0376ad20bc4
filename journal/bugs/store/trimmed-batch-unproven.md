# store/trimmed-batch-unproven

**Open.** What is left of [wrong-value-before-audit](wrong-value-before-audit.md). It takes a wrong value under a true checksum, in a batch that has lost rows to an erasure. What this version trims or fetches [now has a hash](trimmed-copy-loses-proof.md) wherever it lies, and the audit's comparison has been [made safe and persistent](audit-takes-wrong-trimmed-batch.md).

**Showed.** A trimmed copy with wrong values was put into a store's log without a hash, as 516628f wrote them, and the next scan gave them.

**Cause.** A hash speaks only for the bytes that it was taken from. These cases have none that is early enough.

- Nothing on one worker can prove what 516628f has trimmed. A segment of format 3 does not say which batches those are, so a wrong value in any of its batches from before an erasure passes for trimming.
- Each hash is taken anew where a batch changes its form or its node. So it vouches for a fault of memory while the batch is trimmed, while it is read for a flush or a merge, or between a holder's check and the asker's hash. The last is caught if a second holder is within reach.
- A unit that fails a checksum fails its hash too, so a second, unseen change in one of its other tiles is not found.

The audit compares such batches with the other holders' once they are in a segment, half a minute after a start at the earliest. Three things follow.

- The replica answers with the wrong value until two others have outvoted it. With only two holders that never happens, and the log has a warning.
- A gateway is not told of that, and its cache may keep such an answer. `"cache": false` gives the right one.
- A replica that lacks the batch, and reaches only the wrong holder, takes its copy. Those two then outvote the right one.

**Tried.** The hashes above were built, and mend changes at rest. These were weighed and not built.

- To refuse a trimmed batch without a hash until a second holder confirms it. A sole replica, or one whose peers are down, could then not read a sound folder of 516628f, and a repair from the last holder would never end.
- One digest of the rows that are left, kept in the segment's list and sent with each fetch. It would close the second case but for the trimming itself, and does nothing for the first. It changes the segment's index and the fetch's reply.
- To drop cached answers when a batch is outvoted. A gateway validates its cache by the ledger alone, so that needs a new command there.

**Test.** `erasure::a_wrong_value_in_a_trimmed_copy_that_format_3_kept_without_a_hash_is_in_no_scan` in the store's suite, which is expected to fail. The rest was found by reading.
