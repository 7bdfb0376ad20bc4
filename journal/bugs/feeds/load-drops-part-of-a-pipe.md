# feeds/load-drops-part-of-a-pipe

**Found by** an independent check of the connectors.

**Showed.** A moment of full `TMPDIR` cost a pipe 512 rows, with exit code 0.

**Cause.** The spool dropped bytes that it could not write, and its second reader swallowed the error.

**Fix.** The spool is deleted. A pipe is read once, and needs `--repeated-hour` in autumn.

**Test.** The case, and `load::exports::a_repeated_hour_is_the_same_across_batches_in_a_pipe_and_in_a_grown_file` in `end_to_end`.
