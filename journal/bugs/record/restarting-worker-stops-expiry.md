# record/restarting-worker-stops-expiry

**Showed.** An independent check of a record of requests found it. In a table with a lasting view, 600,000 rows stayed for 101 s while one replica restarted 24 times. With that worker left down they expired in 28 s (P33). `02dc40cf` has it too.

**Cause.** A worker's restart voids the whole fold that it takes part in.

**Fix.** Open, and not tried. Stopping that worker lets the rows expire.

**Test.** The case, which is expected to fail.
