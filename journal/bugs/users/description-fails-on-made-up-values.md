# users/description-fails-on-made-up-values

**Showed.** An independent check with a data team's tools could not prepare `date_trunc($1, ts AT TIME ZONE $2)` or `generate_series($1, $2, …)` with asyncpg.

**Cause.** One made-up text stood for all parameters, and a series gave its arguments no types.

**Fix.** A unit or a format may be NULL, which gives NULL. A series types its parameters, and has no rows for NULL.

**Test.** The case, and `parameters_are_typed_beside_a_unit_and_a_zone_and_in_a_series` in the tests of `sql`.

**Cost.** None.
