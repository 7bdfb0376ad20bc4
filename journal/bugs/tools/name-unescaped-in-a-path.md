# tools/name-unescaped-in-a-path

**Showed.** `cluster give-up --table 't%32'` listed the losses of `t2`, and with their number confirmed would have given them up. A table with `/`, `?` or `#` in its name could not be reached.

**Cause.** The name went into the URL as it was. So did that of `token revoke`.

**Fix.** Both are escaped, as the names in the other commands' requests were.

**Test.** `sealing::lost_batches_are_listed_and_given_up_only_when_their_number_is_confirmed`, in `end_to_end`.

**Cost.** None.

**Attack.** An independent check only read it. The gateway decodes the name once, so one such as `a@b.c` arrives as it was.
