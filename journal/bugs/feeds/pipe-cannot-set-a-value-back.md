# feeds/pipe-cannot-set-a-value-back

**Found by** an independent check of `load`.

**Showed.** The prices 10, 20 and 10 were piped into a keyed table, which kept 20 while `load` called the last row present.

**Cause.** A pipe is known by its first row, so it counted as a repeat.

**Fix.** A repeated pipe whose keys a later one has is refused until `--as` says which it is.

**Test.** The case, and `load::again::a_pipe_that_may_set_a_key_back_is_not_passed_over` in `end_to_end`.
