# intake/load-holds-back-a-pipe

**Showed.** An independent check of the ways in sent 300,000 rows through an open pipe, and none was saved.

**Cause.** 16 MiB of any input were read ahead.

**Fix.** Of a pipe only the dialect's sample and the first batch are, unless the table is to be made.

**Test.** The case, and `load::a_full_batch_is_saved_while_its_pipe_is_open` in `end_to_end`.
