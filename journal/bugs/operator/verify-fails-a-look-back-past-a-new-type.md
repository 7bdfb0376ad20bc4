# operator/verify-fails-a-look-back-past-a-new-type

**Showed.** An independent check of operations widened a column. `verify --as-of` an earlier snapshot then exited with 1. No release had this: the fix of [dropped-column-is-fetched](../known/dropped-column-is-fetched.md) brought it.

**Cause.** A fetch has the types of its snapshot, and `verify` put its columns into the present schema.

**Fix.** The recomputation is planned under the types of the fetched rows.

**Test.** The case, and `verify::answers_by_the_clock_or_under_former_types_are_verified` in `end_to_end`.

**Cost.** None.
