# tools/shell-carriage-return

**Showed.** A script with lines that end in CR and a comment at its top ran nothing, and exited with 0.

**Cause.** The shell ended a comment only at LF, where PostgreSQL and the gateway end it at CR too.

**Fix.** It ends at either.

**Test.** `shell::statements::tests::a_comment_ends_at_a_carriage_return_too` in `tallyfold`.

**Cost.** None.
