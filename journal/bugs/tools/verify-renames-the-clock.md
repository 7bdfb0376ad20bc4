# tools/verify-renames-the-clock

**Showed.** `verify` exited with 1 on `SELECT now FROM (SELECT now()) s`, since there was no column `now`.

**Cause.** It writes the time in place of the call, which changed the column's heading.

**Fix.** A column that is such a call, or a cast of one, first gets its heading as an alias.

**Test.** `a_column_of_the_clock_keeps_its_name`, in the tests of `verify`.

**Cost.** None.

**Attack.** An independent check read it, and did not break it.
