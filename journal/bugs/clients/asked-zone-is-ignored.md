# clients/asked-zone-is-ignored

**Showed.** An independent check of clients logged in by asyncpg with `server_settings={"TimeZone": "Europe/Berlin"}`. The session was in UTC, without an error, so January's sum had a reading of 1 February. PostgreSQL carries the zone out.

**Cause.** `Settings::new` drops every `TimeZone` of a greeting, since JDBC sends one unasked. Only other spellings are carried out.

**Fix.** The zone is dropped only from a greeting that also has `DateStyle=ISO` and `client_encoding=UTF8`, as JDBC's does.

**Test.** The case, and `only_the_zone_in_a_greeting_of_jdbc_is_ignored` in `tallyfold-postgres`.

**Cost.** None.
