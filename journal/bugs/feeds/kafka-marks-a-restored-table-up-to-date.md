# feeds/kafka-marks-a-restored-table-up-to-date

**Found by** an independent check of the clients.

**Showed.** A cluster was lost for a minute, and its address passed to one that was restored from a backup older than `delete.retention.ms`. The running consumers stopped, as they should. Once started again, 3 or 4 of 6 passed the gap and ended with 0, and a key whose tombstone had been purged counted for good.

**Cause.** The consumer judged by what the old table had, and then raised `:time` by the table's name. That request was repeated through the outage, and landed on the restored table. The notes `:epoch` and `:last` could do the same.

**Fix.** One function raises every note. Each try reads the note, then sees that the table has the records which the note is about, and only then moves the note from the value that it has read. The move is never repeated by itself. `:last` keeps its single request for each chunk, since that move succeeds only on a table which has the previous fingerprint. The number of partitions is no longer sent to a table that has one. It costs one more read for each partition and minute, and the main job nothing (reasoned).

The table's version would not do as a condition, since a restored table may get the same id. So one window is left: the address passes between two live clusters in the moment between a read and its move, and the backup is newer than the last note. The time is then too late by the distance between two notes, which is usually a minute.

**Test.** The case, and `a_note_that_outlasts_an_outage_is_kept_from_a_table_that_lacks_its_records`.
