# safety/joined-text-of-many-keys

**Showed.** An independent check of the fix for safety/shared-text-is-refused found that `sum(length(terms))` is `too_large` if many keys lead to a text of 3 KB, as over two joins from meters to plans to their terms. 516628f refuses it too.

**Cause.** The text was written out for all the keys of a block at once, which may take 64 MiB.

**Fix.** Such rows are computed in halves, so only the results must fit.

**Test.** `joins::a_long_joined_text_is_computed_with` in the `queries` suite of `tallyfold-node`.

**Cost.** None. A result that is itself that long for so many keys, such as `upper(terms)`, is still refused.
