# safety/fetches-wait-for-another-partition

**Showed.** Found by an independent check of the fix for safety/fetch-is-in-no-budget. Beside 32 fetches from a partition that is out of reach, a fetch from a sound one gets no answer in 15 s.

**Cause.** `Fetches::hold` keeps one of its few turns while it waits for replicas, and not only while it decodes.

**Fix.** At first a fetch gave up its turn after half a second, which was not enough: see safety/many-fetches-hold-up-another. It now has a turn only while it asks one holder.

**Test.** `repair::fetches_from_holders_that_are_away_or_hung_do_not_hold_up_another`, in the suite `stories` of `tallyfold-ingest`.

**Cost.** Half as many batches come from one holder at once.
