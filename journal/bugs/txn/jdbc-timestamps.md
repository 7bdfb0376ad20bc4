# txn/jdbc-timestamps

**Showed.** In Zurich, JDBC's `setTimestamp` of 12:00 was read back as 11:00.

**Cause.** Instants were described and written as `timestamp` without a zone, though offsets count on the way in.

**Fix.** `OutputColumn::sql_type` keeps the kind of each timestamp. Instants are `timestamptz` in rows, arrays, records, parameters, `COPY` and `pg_catalog`, and are written with `+00`.

**Test.** `postgres::drivers::an_instant_is_told_from_a_wall_clock_time` in `end_to_end`.

**Cost.** A change of protocol: Python clients get times with a zone, JDBC gives `OffsetDateTime` and not `LocalDateTime`, and asyncpg takes a time without a zone for local time. `ts::timestamp` gives the former type.
