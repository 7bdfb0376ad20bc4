# Knowing a Kafka log by its last record

**Problem.** The consumer knew a log by its topic's id and its leader epochs. Brokers that were put back from a copy gave out the same epochs again, and it passed over 50 of 80 new records. After two unclean elections it passed over 20.

**Options.**

| option | verdict |
| --- | --- |
| Heed the epoch that Kafka's reply names | Covers the elections, but not the copy. Kept for when a record proves nothing. |
| Compare the last batch's digest | Depends on the declaration and the flags, and the batch may have expired or had no rows. |
| A hash in the ledger's record of an offset | Changes stored state, backups and two commands. |
| A hash as one more producer's offset | Chosen. Backups, restores and gateways of the earlier release carry it as they are. |

An offset only rises, so the record's offset is in the high bits and 20 bits of hash are below. One other record in a million is missed. It is raised before the records are saved, so it vouches for all that are.

**When it is compared.** Comparing before each batch would double the fetches. Brokers cannot be replaced without a new connection, so the consumer compares at its start, and whenever the library's count of connections has risen. It does so for a partition only once that has brought a record, since one without a leader would hold up the others.

**What proves nothing.** Retention or compaction may have taken the record. A first version called a missing record lost unless the topic's settings had compaction, and so stopped at a sound topic whose compaction had been turned off. Now something else must be found at that offset: a record, also an aborted one, or a transaction's marker, which only a search by time shows. A loss still goes unnoticed if compaction has emptied that offset, or if the marker there is no later than some record before it. An offset from the earlier release gets its fingerprint with the partition's next record.

**Cost.** One ledger command for each partition and round with records, one more of a table's 65,536 offsets for each partition, and one fetch for each partition after a new connection.
