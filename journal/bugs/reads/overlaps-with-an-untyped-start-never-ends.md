# reads/overlaps-with-an-untyped-start-never-ends

**Found by** an independent check of what SQL clients get.

**Showed.** `(TIME '05:00', TIME '07:00') OVERLAPS ('06:00', INTERVAL '2 hours')` was planned until its timeout.

**Cause.** Typing added each length to its start and typed the call again. An untyped start plus an interval is an interval, so that never ended.

**Fix.** A start first takes the type that the times share. It costs nothing.

**Test.** The case, and `expressions` in the `sql` suite.
