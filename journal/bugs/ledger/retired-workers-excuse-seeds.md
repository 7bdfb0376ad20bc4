# ledger/retired-workers-excuse-seeds

**Open.** No fix has been tried. Only a former member that could vote should excuse a silent seed.

**Showed.** An independent check repeated ledger/sole-voter-backup-serves-alone in a cluster that had retired two workers. While all other nodes were down, the voter led alone after 10 s, counted 5 of 10 rows, and confirmed a statement.

**Cause.** Each former member excuses one silent seed, whatever its roles were.
