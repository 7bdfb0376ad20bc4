# txn/execute-keeps-its-values-types

**Showed.** After `PREPARE p AS SELECT greatest($1, $2)`, `EXECUTE p (9, 10)` gave 10; in PostgreSQL both are texts, and it gives 9. `n =
ANY($1)` missed 1 for `ARRAY[1.4]`. A declared `varchar(2)` or `numeric(3,1)` cut the value, which PostgreSQL does not.

**Cause.** A value was not converted if its parameter was a text or a list, and a declared type was used as a cast.

**Fix.** Those values are converted too, and a declared type loses its length and precision.

**Test.** `postgres::drivers::execute_converts_its_values_to_the_types_of_the_parameters` in `end_to_end`.

**Cost.** None.

**Attack.** An independent check held 18 prepared statements against PostgreSQL 15, with units, zones, patterns, lists and declared precisions. None gave another value, and none was newly refused.
