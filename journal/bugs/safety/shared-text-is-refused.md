# safety/shared-text-is-refused

**Showed.** Over 200,000 orders joined to two plans with 3 KB of text, `sum(CASE WHEN terms LIKE '%y' THEN id END)` is `too_large` on a node of 4 GiB. So are `sum(length(terms) + id)`, `arg_max(terms, id)` and `max(terms) FILTER (WHERE id > 5)`. 516628f answers them all.

**Cause.** An expression that mixes a shared text with a value of each row writes the text out for the whole slice, and `Evaluated::into_array` refuses more than 128 MiB whatever the memory. The slice was not cut smaller.

**Fix.** A slice is also sized by the longest values that its conditions, keys and arguments look up and compute further with.

**Test.** `joins::a_long_joined_text_is_computed_with` in the `queries` suite of `tallyfold-node`.

**Cost.** Such a query takes smaller slices, even if only one value of the small side is long.
