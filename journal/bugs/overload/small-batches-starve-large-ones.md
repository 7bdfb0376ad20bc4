# overload/small-batches-starve-large-ones

**Showed.** On starved cores, batches of 12,000 rows nearly stalled beside lookups.

**Cause.** [Turns](../../turns-of-bulk-rows.md) were spaced by what a row had lately cost the resolver, in all its steps. A step for a few live rows costs as much as one for thousands, and the longer the gap, the more of those it had. So the estimate fed itself until each turn took its eight seconds.
No turn was given either while the resolver was 250 ms behind, which the live rows alone can keep it.

**Fix.** Only steps of 4,096 rows or more count, and a lag holds turns up only until the last large batch is resolved. So large batches get between a tenth and half of the resolver's time.

**Test.** `large_batches_get_their_turns_while_small_ones_keep_a_slow_resolver_busy`, in which ten such batches took 81 s, and now take 3 to 5. A simulated step takes no time, so the estimate has only `slow_steps_for_a_few_rows_do_not_make_bulk_rows_seem_dear`.
