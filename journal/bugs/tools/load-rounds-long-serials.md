# tools/load-rounds-long-serials

**Showed.** `load --create` of NDJSON made a double of a column of whole numbers with over 64 bits, such as the serials of SIM cards. It rounded them, so that neighbours became equal, and exited with 0.

**Cause.** The guess went by the JSON library, which reads such a number as a double.

**Fix.** Such a column is a `DECIMAL(38,0)`, and a longer number is refused. A column that also has fractions is a double as before.

**Test.** `whole_numbers_of_over_64_bits_are_not_rounded`, in `load/create.rs`.

**Cost.** None.
