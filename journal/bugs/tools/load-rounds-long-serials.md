# tools/load-rounds-long-serials

**Showed.** `load --create` of NDJSON made a double of a column of whole numbers with over 64 bits, such as the serials of SIM cards. It rounded them, so that neighbours became equal, and exited with 0.

**Cause.** The guess went by the JSON library, which reads such a number as a double.

**Fix.** Such a column is a `DECIMAL(38,0)`, and a longer number is refused.

**Attack.** An independent check loaded such numbers from NDJSON and CSV. One fraction, exponent or `-0` among the opening rows still made a double, which rounded any whole number above 2^53. Such a column is now guessed to be text, if a double would round one of its opening whole numbers.
CSV then keeps every digit, and NDJSON is refused, since no text column takes a JSON number. `--type` overrules that. Numbers of over 38 digits were refused or kept as text.
After the opening rows, a value is treated as in any table of the type that was printed: an integer refuses what does not fit, and a decimal or a double [rounds](../../../docs/http.md#save-a-batch).

**Test.** `whole_numbers_of_over_64_bits_are_not_rounded` and `a_fraction_makes_no_double_of_whole_numbers_that_one_would_round`, in `load/create.rs`.

**Cost.** A column that mixes such numbers with fractions needs `--type` to be a number.

**Second attack.** An independent check mixed whole numbers around 2^53, 2^63 and 2^64, quoted or padded, with fractions, exponents, `NaN`, `-0` and NULL, in CSV and NDJSON. Each kept its value or was refused. One that is itself written with a point, as `9007199254740993.0`, is a double, and is rounded like any fraction.
