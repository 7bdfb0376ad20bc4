# inputs/copy-takes-an-impossible-offset

**Showed.** `COPY` saved `2024-05-17 22:00-23:00`, which PostgreSQL and `INSERT` refuse.

**Cause.** A time that SQL's parser refused was handed on to the more lenient one of batches.

**Fix.** `COPY` refuses a timestamp or a date that only a batch would take. Batches are read as before.

**Test.** The case, and `a_time_that_sql_refuses_is_not_left_to_a_batch` in `tallyfold-postgres`.
