# known/lost-part-passes-for-a-duplicate

**Showed.** A sealed keyed batch lost one of its two parts. After a `DELETE`, or in a restored table, its retry was confirmed as a duplicate and saved nothing. An independent check of replication suspected it.

**Cause.** A restored batch also lacks the rows that had been deleted, so only the record of a lost part told the two apart. That goes with its manifest, and is in no backup.

**Fix.** The identity filter stands in for the record, and a backup marks which of the identities that it keeps taken may have lost rows. The retry gets a 409. The filter is coarse, so a restored batch that only a `DELETE` has trimmed gets one too if its neighbours were lost.

**Test.** The case, and `a_batch_is_no_duplicate_while_a_part_stays_lost_of_which_no_record_is_left`.
