# sql/text-beside-bytes

**Showed.** `'a'::text || '\x62'::bytea` gave the bytes `\x6162`, where PostgreSQL gives the text `a\x62`.

**Cause.** A text that had been folded to a constant looked like a quoted one, which takes the type that it meets.

**Fix.** Typing notes before it folds whether an operand of `||` is quoted.

**Test.** `dialect/cases.txt` in the `queries` suite of `tallyfold-node`, which PostgreSQL is held to as well.

**Cost.** None.

**Attack.** An independent check tried columns, casts, NULL and chains of `||` on either side, and found no difference.
