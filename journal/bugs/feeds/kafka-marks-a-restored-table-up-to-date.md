# feeds/kafka-marks-a-restored-table-up-to-date

**Found by** an independent check of the connectors.

**Showed.** A consumer outlasted the loss of its cluster, whose address passed to one that was restored from an old backup. After a restart it passed a gap in a compacted topic, and a key whose tombstone had been purged counted for good.

**Cause.** It noted that the table was up to date by what the old table had, and repeated that request until it reached the restored one.

**Fix.** The time is noted only if the table's own offset has reached the end, and only as a step from the time that was read before. After a conflict both are read again. It costs one more request for each partition and minute. A backup that is as new as the last note can still be given a time that is about a minute too late.

**Test.** The case, which needs a broker. No Rust test covers it.
