# txn/binary-parameter-read-as-text

**Showed.** A binary value for a parameter without a stated type was read as a text, unless the statement had been described. The integer 825373492, whose bytes spell `1234`, was saved as 1234. And after a Parse that stated `float8`, `EXECUTE f (5)` of `DELETE … WHERE x = $1 / 2` removed the rows with 2.

**Cause.** Types were inferred only for a Describe, and `EXECUTE` [knew only those of a `PREPARE`](parameter-loses-type.md).

**Fix.** A Bind infers the types if such a value needs one. `EXECUTE` casts its values to the types that the statement has.

**Test.** `postgres::drivers::a_binary_value_without_a_type_is_read_as_the_type_that_it_meets` and `execute_keeps_the_type_that_parse_has_stated` in `end_to_end`.

**Cost.** Such a statement is typed once more at each Bind.

**Attack.** An independent check found binary values right in conditions, limits, `INSERT` and `DECLARE`. But a driver may also leave the type open by stating `unknown`. Such bytes were still read as a text, and `EXECUTE` now refused the statement. A Parse takes that type for none: `a_parameter_of_the_type_unknown_has_none`.
