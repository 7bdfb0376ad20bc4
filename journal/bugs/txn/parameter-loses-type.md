# txn/parameter-loses-type

**Showed.** A list of timestamps matched a day that it lay within, and `length` of two bytes was 6.

**Cause.** Only scalars of ten types were cast to the type that the driver had stated.

**Fix.** Arrays, `BYTEA` and `REAL` are cast too, and so are the values of an `EXECUTE`, to the types that their parameters meet. A stated type that there is none for, such as `json` or `uuid`, is refused.

**Test.** `postgres::drivers::a_parameter_keeps_the_type_that_its_driver_has_stated` in `end_to_end`.

**Cost.** None.
