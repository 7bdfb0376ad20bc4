# overload/large-correction-starves-live-batches

**Found by** an independent check of [the fix for overloads](overload-outlasts-its-load.md), which had caused it.

**Showed.** One producer sent corrections of 400,000 rows, one after another. A collector's ten new readings then got a 429 for 21 s. Also, over 20 million such rows got in before the first refusal, and queries failed for over a minute.

**Cause.** All batches shared one rate, of which a large one booked 80 s. And the backlog was bounded only by two seconds of intake, which is some thirty times faster than the resolver.

**Fix.** Four sizes of batch have an account each, and each account limits its unresolved rows. Those are the rows that it has admitted within the resolver's lag.

**Test.** The case, `a_lagging_resolver_has_a_flood_refused_and_lets_a_statement_wait` and `a_flood_is_stopped_by_its_rows_before_the_lag_shows_it`.

**Cost.** By calculation, a keyed shard takes at most 8 million rows a second. Size only stands in for what a batch will cost, so a flood of small corrections still competes with live batches of its own size.
