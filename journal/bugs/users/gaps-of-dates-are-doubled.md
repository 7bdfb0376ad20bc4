# users/gaps-of-dates-are-doubled

**Showed.** In Berlin's zone, `time_bucket_gapfill` over a date or a wall-clock time gave a day twice: with its value at local midnight, and empty at UTC's. No release has it. After the rewrite that sorts only the groups, `interpolate` over dates was an error too.

**Cause.** The range's buckets were always those of instants, while the groups' go by the session's clock. The rewrite also no longer made dates instants before it subtracted them.

**Fix.** The function is spelt out before types are known, so a query over no rows finds the time's kind. The range is bucketed alike.

**Test.** The case, in three zones. Buckets are still given as instants, so a wall-clock hour that the session's zone skips cannot be one. That was not tried.
