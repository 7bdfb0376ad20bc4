# users/repeated-double-computes-as-a-decimal

**Showed.** With an untyped 0.5, `SET kwh = kwh * $1, cents = cents * $1` stores 3 for 5 cents, where PostgreSQL stores 2. `kwh >= $1 AND kwh < $1 + 0.2` picks other rows, and `kwh / $1, cents / $1` keeps only seven digits of 1 / 3.6e12.

**Cause.** [A fix](repeated-number-passes-through-a-double.md) binds such a parameter as a decimal, so it computes and rounds as one wherever it meets no double.

**Fix.** It is bound as a decimal only if it has more than 15 digits, which a double may lose.

**Test.** The case, and `postgres::stored_values::an_untyped_parameter_has_one_type_that_keeps_its_value` in `end_to_end`.

**Cost.** None.
