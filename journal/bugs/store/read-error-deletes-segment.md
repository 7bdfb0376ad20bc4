# store/read-error-deletes-segment

**Showed.** The disks of three nodes failed their reads for five seconds. Every replica deleted its segment, and 50,000 confirmed rows were gone.

**Cause.** A failed read counted as damage, and a damaged segment went to the trash at once. A copy in the log that failed a read became dead bytes, which the next rewrite dropped. A start did the same, and also deleted the smaller of two overlapping segments unread.

**Fix.** Such a file is set aside: it stops serving, keeps its name, and is tried again every 2 to 60 s (`store/src/review.rs`). If it is sound it is put back. If it is partly readable, or overlaps a newer segment, its lacking batches are copied to the log. It is deleted only once every batch of its span is held in files that have just been read. A worn segment takes back the batches that can be read again. `/v1/cluster` counts `files_set_aside`.

**Test.** `doubts::reads_that_fail_for_a_while_cost_no_batch`, `a_copy_that_awaits_its_commit_outlasts_failed_reads`, `a_segment_that_returns_after_some_of_its_batches_were_fetched_gives_the_others` and `the_sources_of_a_merge_outlast_a_start_at_which_its_result_is_rotten`, in the store's suite.

**Cost.** A repair needs room for the old file and the new. An erasure is not done while a file is set aside, which for a log with a bad sector is at least ten minutes.
