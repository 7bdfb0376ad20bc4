# sql/join-condition-dropped

**Showed.** In `a JOIN b ON b.meter = a.meter JOIN m ON m.feeder = a.meter + b.meter`, the last condition is ignored: 27 rows instead of 4.
So is `ON c.k = coalesce(b.k, a.k)`. It happens when the joins run at the gateway, so the sizes and duplicates of the data decide.

**Cause.** DataFusion's rule that finds keys for comma joins puts the inputs in a new order, and loses each key whose columns are then on
two sides.

**Fix.** A side of which a key reads several columns is put under a projection, which that rule does not take apart. So each side of a key
lies within one input.

**Test.** `script::gateway` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
