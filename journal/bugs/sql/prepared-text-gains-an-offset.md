# sql/prepared-text-gains-an-offset

**Found by** an independent check of the fixes of queries.

**Showed.** After `SET TIME ZONE`, a prepared `'{2026-01-02}'::text` gained an offset if a `timestamptz` stood soon after it.

**Cause.** [The fix for arrays](../known/prepared-time-follows-a-later-zone.md) looked for that word anywhere in the next seven tokens.

**Fix.** The tokens must spell `TIMESTAMPTZ[]`, also after brackets.

**Test.** The case, and `postgres::statements::the_instants_of_a_prepared_statement_keep_their_zone` in `end_to_end`.
