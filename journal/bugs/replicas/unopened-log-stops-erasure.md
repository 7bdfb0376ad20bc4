# replicas/unopened-log-stops-erasure

**Found by** an independent check of storage and replication.

**Showed.** One log file that did not open held up an erasure for good, with no word in `problems`.

**Cause.** Such a file was never let go.

**Fix.** It is deleted once no commit can rest on an earlier incarnation's word, and the whole shard has been read back. Until then `problems` names it.

**Test.** `an_unopened_log_file_whose_batches_are_held_again_holds_up_no_erasure`. `a_log_file_that_never_opens_stays_for_as_long_as_it_may_have_a_last_copy` replaces a test that demanded the old behaviour.

**Cost.** One reading of the shard.
