# saving/inserted-zero-keeps-its-sign

**Showed.** `INSERT … VALUES (-0e0)` saved −0 in a column of doubles. PostgreSQL saves 0, and so did `-0.0`. Found by an independent check.

**Cause.** The shortcut for constants did not know a zero with an exponent for a zero.

**Fix.** It looks only at the digits before the exponent.

**Test.** `statements::an_inserted_number_is_no_negative_zero` in the SQL crate.

**Cost.** None.

**Attack.** An independent check inserted `-0.0E+5`, `-.0e1`, `-0.e0`, `-00e-3`, `-(0e0)` and `-(-0e0)`, which all saved 0, and `-0.01e0`, which kept its sign.
