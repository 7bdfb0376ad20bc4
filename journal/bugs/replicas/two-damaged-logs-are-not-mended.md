# replicas/two-damaged-logs-are-not-mended

**Found by** reading, in an independent check of storage and replication.

**Showed.** Two copies of a batch in logs had each lost 2 KB, in different places, and the third disk was empty. The batch was listed as lost.

**Cause.** Damaged copies were mended only by a vote of three, and logs have no parity.

**Fix.** Two copies are cut within the three longest stretches on which they agree. The 14 ways to take each piece from one or the other are tried against the batch's digest. That mends up to four flaws between them, unless one has hit a record's header.

**Test.** The case, and `the_last_two_copies_in_logs_are_spliced`.
