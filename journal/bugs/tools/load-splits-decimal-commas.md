# inputs/load-splits-decimal-commas

**Showed.** 0,25 + 9,5 + 10,25 came to 55 in a file with semicolons, since a comma in its header made every line two fields.

**Cause.** The delimiter was always a comma.

**Fix.** Of the delimiters that cut all rows alike, the one is taken that is least likely to stand in a value. The decimal mark is taken only from numbers that can have no other. [File dialects](../../file-dialects.md) has the design.

**Test.** `load::dialects::meter_exports_give_their_sums`.
