# store/trimmed-batch-unproven

**Open.** What is left of [wrong-value-before-audit](wrong-value-before-audit.md). It takes a wrong value under a true checksum, in a batch that has lost rows to an erasure. The audit's comparison has been [made safe and persistent](audit-takes-wrong-trimmed-batch.md), but it still comes after the first scans.
To mend the rest, the ledger would need a digest of what each erasure leaves of each batch, and for what 516628f has trimmed a scan would have to wait for two holders. Neither has been built.

**Showed.** A trimmed copy with wrong values was put into a store's log, and the next scan gave them.

**Cause.** Nothing on one worker can prove a trimmed batch that lies in its log or came from a peer, nor one that 516628f has trimmed. A segment of format 3 does not say which those are, so a wrong value in any of its batches from before an erasure passes for trimming. The audit compares them with the other holders' once they are in a segment, half a minute after a start at the earliest. Three things follow.

- The replica answers with the wrong value until two others have outvoted it. With only two holders that never happens, and the log has a warning.
- A gateway is not told of that, and its cache may keep such an answer until it restarts. `"cache": false` gives the right one.
- A replica that lacks the batch, and reaches only the wrong holder, takes its copy. Those two then outvote the right one.

**Test.** `erasure::a_wrong_value_in_a_trimmed_copy_in_the_log_is_in_no_scan` in the store's suite, which is expected to fail. The three consequences were found by reading.
