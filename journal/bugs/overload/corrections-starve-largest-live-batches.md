# overload/corrections-starve-largest-live-batches

**Found by** an independent check of [the accounts by size](corrections-starve-large-live-batches.md).

**Showed.** Beside a stream of corrections of 400,000 rows, batches of 100,000 new rows got a 429 again and again. With stuck resolvers in two partitions, three of six producers were refused for over 90 s, while another saved eight batches.

**Cause.** Each turn went to whoever asked first, and each replica chose by itself. A batch needs two replicas of each of its partitions at once, and a failed try used up the turns that it got.

**Fix.** Each account has a queue of the batches that it has refused, known by their digests. Room goes to them in order, and a batch keeps its turn until it is committed, so replicas need not agree on an order. The largest batches have room beyond the tolerated lag, like the others. A part that a restore saves late waits as the rest does, and a refusal counts as one even if the third replica fails otherwise.

**Test.** The case, and `a_refused_batch_goes_before_those_that_came_later`, `batches_pass_replicas_that_have_met_them_in_different_orders` and `producers_of_large_batches_take_turns_at_a_lagging_resolver`.

**Cost.** Room is held for five seconds for a producer that may have given up. A new large batch still waits for the corrections that came before it.
