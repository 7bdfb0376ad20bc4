# overload/corrections-starve-large-live-batches

**Found by** an independent check of [the accounts by size](large-correction-starves-live-batches.md).

**Showed.** Beside corrections of 400,000 rows, new readings in batches of 10,000 got a 429 for 20 to 40 s each.

**Cause.** All batches of over 8,192 rows shared one account.

**Fix.** Those of up to 65,536 rows, which is the loader's size, have their own. Larger batches of new rows [take turns](corrections-starve-largest-live-batches.md) with the corrections, since a replica cannot tell them apart before it has resolved them.

**Test.** The case, and `a_lagging_resolver_has_a_flood_refused_and_lets_a_statement_wait`.
