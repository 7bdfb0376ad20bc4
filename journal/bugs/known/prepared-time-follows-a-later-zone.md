# known/prepared-time-follows-a-later-zone

**Found by.** An independent check of pairs of features.

**Showed.** A prepared `WHERE ts < '2026-01-02'` counted other rows after `SET TIME ZONE`, where PostgreSQL keeps the first zone.

**Cause.** A prepared statement is a text, which was read anew in the present zone.

**Fix.** Before its first run in another zone, each constant that is or meets a `TIMESTAMPTZ` is given the offset that it had, and so is each time in a quoted array. Running it all in the first zone would be wrong, since parameters, casts and functions do follow the session.

**Test.** `postgres::statements::the_instants_of_a_prepared_statement_keep_their_zone` in `end_to_end`.

**Cost.** None.
