# promises/product-of-stored-sums-loses-digits

**Found by** an independent check of the promises.

**Showed.** After finer rows were inserted into a table of sums, 0.0000004 × 0.000001 gave 0.

**Cause.** Such a product has the places that the sums had, and at least 12, by a note that later rows need not obey. It was rounded to those.

**Fix.** The product fails with `overflow` where it would drop a digit, and says to cast a factor to `NUMERIC`, which gives 20 places. Queries that got a rounded product now get that error. A node of release 0.6 still rounds.

**Test.** The case, and `writes.slt`.
