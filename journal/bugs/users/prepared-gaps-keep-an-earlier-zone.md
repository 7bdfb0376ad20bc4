# users/prepared-gaps-keep-an-earlier-zone

**Showed.** A statement that fills the gaps of dates or wall-clock times was prepared, and ran again after `SET TIME ZONE`. Its range had moved: it had empty days outside the range, and lacked an empty day within it. The groups with rows were right. psycopg prepares a statement by itself once it has run five times, which is how this was met.

**Cause.** `instant` in `gapfill.rs` casts the range's ends to `TIMESTAMPTZ`, and a prepared statement keeps the instant that a constant had when it was prepared. For dates, [the buckets](gaps-of-dates-are-doubled.md) then read those instants by the session's present clock.

**Fix.** Open. The ends of a range of dates or wall-clock times should never become instants. Those of a `TIMESTAMPTZ` must stay as they are, since the same constants in `WHERE` do.

**Test.** The case, which is expected to fail. Unprepared, it holds.
