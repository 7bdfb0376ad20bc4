# reads/interpolate-rounds-large-integers

**Found by** an independent check of what SQL clients get.

**Showed.** `interpolate` gave 9007199254740993 as 9007199254740992, also in a group's own row.

**Cause.** Every line was drawn in doubles.

**Fix.** A line between integers is computed in decimals, and has the type `NUMERIC(38,10)`. TimescaleDB rounds it to an integer, but earlier releases kept the fraction, and so does this. Clients get a decimal where they got a double.

**Test.** `answers::gaps`.
