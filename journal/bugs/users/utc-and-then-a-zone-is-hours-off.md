# users/utc-and-then-a-zone-is-hours-off

**Showed.** On a `TIMESTAMP` column, `ts AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Zurich'` gave 20:30, where PostgreSQL gives the next day's 00:30 (P21).

**Cause.** Every column holds instants, so the idiom had its meaning for a `TIMESTAMPTZ`.

**Fix.** `typing/conversions.rs` refuses it, and names both things that may be meant. It follows the value through aliases, views, aggregates, windows, roundings and shifts. To give PostgreSQL's value is not possible, since no stored table says how its column was declared.

**Test.** The case, and `script::time` in `queries`.

**Cost.** It is refused for a `TIMESTAMPTZ` column too, until that is cast. A lasting view that has the idiom already goes on as it was, since nothing else has its history, and so does a `CHECK`. A materialized view without a retention is refused only when it is read, because a restore makes it by the same statement.
