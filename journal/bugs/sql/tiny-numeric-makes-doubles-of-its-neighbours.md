# sql/tiny-numeric-makes-doubles-of-its-neighbours

**Found by** [an independent check of typing](../../checks/fifth-check-of-typing-and-the-store.md).

**Showed.** `DELETE … WHERE id = ANY ($1)` with the `NUMERIC[]` {9007199254740992, 1e-40} also removed 9007199254740993. No release had this.

**Cause.** [An earlier fix](tiny-numeric-parameter-becomes-zero.md) dropped the cast around such a number whatever it met, so all that shared a type with it became doubles.

**Fix.** The syntax only marks the number. Typing makes a double of it where a cast, a comparison, arithmetic or a choice such as `coalesce` has a double already, and refuses it elsewhere. `INSERT … VALUES` of constants still stores it in a column of doubles. Other writes need `$1::float8`, since their query is typed apart from its target. The refusal also reaches a stored view or check with such a cast beside an exact number. Release 0.6 read the number as 0. The quoted `'1e-40'::numeric`, which that release took for a double beside anything, follows the same rule. A bare `1e-40` is still a double.

**Test.** The case, and `expressions` in the `sql` suite.
