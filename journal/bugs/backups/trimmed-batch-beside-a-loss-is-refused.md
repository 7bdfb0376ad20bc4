# backups/trimmed-batch-beside-a-loss-is-refused

**Showed.** After a restore, the replay of a keyed batch that a `DELETE` had trimmed got a 409, if it had been given up, sent again and sealed, or was sealed beside a lost one.

**Cause.** A restored batch that lacks rows may have lost a part. The backup's mark for that comes from the coarse identity filter, and was taken back only for batches that were not sealed yet.

**Fix.** A file's footer says how many rows were removed from each part, and the restore takes the mark back if the parts add up. Files that earlier builds wrote do not say, so their batches keep the 409.

**Test.** The case, and `a_batch_is_lost_no_longer_once_its_kept_and_removed_rows_add_up`.
