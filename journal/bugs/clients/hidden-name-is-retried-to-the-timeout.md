# clients/hidden-name-is-retried-to-the-timeout

**Showed.** An independent check of tokens created a table under the name of a materialized view that the token could not see. It wrote 500 entries a second to the ledger until its timeout.

**Cause.** The name looked free, and the ledger's refusal was taken for a lost race.

**Fix.** The gateway refuses such a name.

**Test.** The case, and `views_stay_out_of_the_reach_of_other_tokens` in `end_to_end`.

**Cost.** None.
