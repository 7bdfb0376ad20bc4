# sql/isnull-taken-for-a-name

**Showed.** `SELECT kwh ISNULL` gives the values of `kwh`, in a column called `isnull`, instead of true and false.

**Cause.** The parser does not know the word.

**Fix.** After a value it is written as `IS NULL`.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
