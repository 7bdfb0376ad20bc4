# clients/owner-purges-anothers-history

**Showed.** An independent check of tokens destroyed a view of `public` and its history, by purging its table in an owned schema.

**Cause.** Only the table's schema was checked.

**Fix.** `DROP` and `UNDROP` of a table take the right to each materialized view that goes with it, dropped ones included.

**Test.** The case, and `views_stay_out_of_the_reach_of_other_tokens` in `end_to_end`.

**Cost.** None.
