# safety/fetches-wait-for-another-partition

**Open.** Found by an independent check of the fix for safety/fetch-is-in-no-budget. No fix has been tried yet.

**Showed.** Beside 32 fetches from a partition that is out of reach, a fetch from a sound one gets no answer in 15 s.

**Cause.** `Fetches::hold` keeps one of its few turns while it waits for replicas, and not only while it decodes.

**Test.** The case of this name.
