# users/unnest-of-equal-arrays-fails

**Showed.** An independent check with a data team's tools saw a bulk insert by `unnest` fail once two arrays were equal.

**Cause.** DataFusion names each column by its text.

**Fix.** Each array after the first is labelled with its position.

**Test.** The case, and `cases/queries.txt` in the tests of `sql`.

**Cost.** None.
