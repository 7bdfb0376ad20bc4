# users/number-beside-a-mean-becomes-a-double

**Showed.** An independent check of the fix for [repeated numbers](repeated-number-is-divided-as-an-integer.md) sent `0.1` without a type to `avg(k) > $1, $1 + 0.2 = 0.3`, and got false for the second.

**Cause.** A parameter beside a mean is described as a double, and that fix gave the value this type.

**Fix.** It is always a decimal. Where its first use is a true double, its other places are then more exact than PostgreSQL's.

**Test.** The case, and `a_number_without_a_type_has_the_same_one_in_all_its_places` in `end_to_end`.

**Cost.** None.
