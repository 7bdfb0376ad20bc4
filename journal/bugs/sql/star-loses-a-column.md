# sql/star-loses-a-column

**Showed.** A `WITH` query joins `r` and `m` by `USING (meter)`. The main query reads it beside two tables that are also called `r` and `m`.
Its `*` gives 5 columns instead of 6.

**Cause.** DataFusion's `*` leaves out every column that is called like one which some `USING` shares, in whatever subquery.

**Fix.** The joins inside an item of `FROM` lose that mark once it is planned, and `*` is written out where a subquery of `WHERE` or `ON`
has one.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
