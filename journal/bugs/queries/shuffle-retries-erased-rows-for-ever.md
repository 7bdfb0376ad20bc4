# queries/shuffle-retries-erased-rows-for-ever

**Showed.** A grouped export that lost a worker after an erasure gave neither rows nor an error. An independent check of queries found it.

**Cause.** A shuffle asked for the lost partition at its old snapshot for ever, and never checked that it could still be read.

**Fix.** Each retry of a stream or a shuffle first renews its terms by `renew_terms`. That ends the statement if its table is purged or its rows are gone.

**Test.** The case, and `shuffles::a_shuffle_breaks_off_if_a_lost_partition_is_erased` in the node's `queries`.

**Cost.** None.
