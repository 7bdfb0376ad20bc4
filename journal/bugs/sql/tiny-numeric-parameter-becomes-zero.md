# sql/tiny-numeric-parameter-becomes-zero

**Found by** an independent check of the clients.

**Showed.** The `NUMERIC` parameter 6.62607015e-34 stored 0 in a column of doubles, and found the rows with 0.

**Cause.** A number that no decimal holds is a double, and the cast that a parameter brings rounded that to 16 places.

**Fix.** A constant `NUMERIC` that is too small for a decimal is a double where it meets one, and [is refused elsewhere](tiny-numeric-makes-doubles-of-its-neighbours.md). One that is too large is still refused.

**Test.** The case, and `expressions` in the `sql` suite.
