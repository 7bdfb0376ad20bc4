# replicas/unlike-damage-is-not-mended

**Found by** an independent check of storage and replication.

**Showed.** Two replicas each lost more of a segment than its parity mends, in different places, and the third lost its disk. The two had flushed different spans, and the batches of the damaged tiles were lost.

**Cause.** A flaw costs all the batches of a tile, and pages are exchanged only between equal files. Each replica cut its segments by its own clock and its own chance.

**Fix.** Replicas tell each other their spans, and [come to the same ones](../../equal-segments.md).

**Test.** The case, `two_replicas_that_flushed_different_spans_mend_each_other` and `a_segment_has_the_same_bytes_whatever_it_was_merged_from`.

**Cost.** Up to four small calls for each segment, and one more compaction where replicas have flushed while cut off from each other.
