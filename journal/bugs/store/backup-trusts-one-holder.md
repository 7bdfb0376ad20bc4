# store/backup-trusts-one-holder

**Showed.** One of three holders had a wrong value under a true checksum, in a batch that an erasure had trimmed. The backup succeeded, and its Parquet file had that value. The other two holders were up and right.

**Cause.** A worker writes its part of a backup from its own disk. It compared each batch with the ledger's digest, but let any copy pass that was older than an erasure and had fewer rows than were saved. A fetch asked other holders about such a copy, and a backup asked nobody.

**Fix.** A trimmed batch has [a digest of its own](../../trimmed-digests.md), and one function verifies copies for backups, fetches and repair (`verified_rows` in `ingest/src/copies.rs`). A holder whose copy fails writes no part, and the gateway turns to the next. So a backup still reads each batch once, and no row crosses the network for it.

Having a second holder write each part too, and comparing their fingerprints, was the other way. It doubles the reading of every table that has had a `DELETE`, and no backup would finish with one holder left.

**Test.** The case `store/backup-trusts-one-holder`, and `verification::a_backup_takes_a_trimmed_copy_only_if_it_has_the_agreed_digest` in the stories of ingest.

**What is left.** A backup of an earlier release may have such a value. The next run writes that file again, since its fingerprint covers the remaining rows.
