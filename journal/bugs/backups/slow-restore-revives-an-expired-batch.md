# backups/slow-restore-revives-an-expired-batch

**Showed.** An independent check of operations found it. A restore left out a batch that had expired since the backup, and another expired while it ran. Once the retention had grown, the first one's replay counted again (P33, P54).

**Cause.** A restore ends by raising the watermark over what it has left out, which also notes that the identities below are [unknown](../../floors.md). Both the gateway and the rule skipped that if the table's own expiry had already come so far.

**Fix.** The note is made in any case, and so is that for the backup's own watermark.

**Test.** The case, and `a_batch_that_a_restore_has_left_out_stays_out_though_a_younger_one_has_expired_first` in `end_to_end`.
