# safety/constant-spread-over-rows

**Showed.** `SELECT max(terms) FROM orders JOIN plans USING (plan)`, over 200,000 orders and two plans with 30 KB of text each, takes the
node past 1,280 MiB in a second. So do `mode('…')` of a long constant and `max(repeat(s, 30000))`.

**Cause.** A value that is computed once for many rows was written out for all the rows of a slice, in no budget.

**Fix.** Aggregates take such values 4 MiB at a time, and stop between pieces if nobody waits. Wherever else they must be written out, their
lengths are added up first, and more than 128 MiB is `too_large`. That alone refused `sum(length(terms) + id)` and `arg_max(terms, id)` over
a joined text of 3 KB (safety/shared-text-is-refused), so a slice is also sized by the longest values that its conditions, keys and
arguments look up and compute further with.

**Test.** `a_long_value_that_many_rows_share_is_written_out_in_pieces_or_not_at_all` in the `blocks` suite of `tallyfold-codec`, and
`script::gateway` and `joins::a_long_joined_text_is_computed_with` in the `queries` suite of `tallyfold-node`.

**Cost.** A query that lists a shared value of over about 2 KB in each of 65,536 rows is refused. One that computes with a long joined
value takes smaller slices.
