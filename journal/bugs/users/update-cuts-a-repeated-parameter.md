# users/update-cuts-a-repeated-parameter

**Found by** an independent check of a data team's tools against PostgreSQL.

**Showed.** `UPDATE … SET day = $1::date WHERE ts < $1` cut the parameter to midnight, and marked no rows.

**Cause.** First uses were sought in the `SELECT` that finds the rows, where the assignments come before `WHERE`.

**Fix.** `parameters/first_uses.rs` goes through the statement as it was written, in PostgreSQL's order of clauses for each verb. A parameter that is the whole value of several columns gets the type that holds them all. A `RETURNING` that reads other tables is now typed too.

**Test.** `a_parameter_has_the_type_of_the_use_that_postgresql_reads_first` in the sql crate.

**Cost.** None.
