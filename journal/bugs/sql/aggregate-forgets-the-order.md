# sql/aggregate-forgets-the-order

**Showed.** `string_agg(id::text, ',')` over `(SELECT DISTINCT ON (meter) … ORDER BY meter DESC, id)` gives `1,3,5` instead of `5,3,1`. Over
other sorted subqueries it follows their order or is refused.

**Cause.** The order of `DISTINCT ON` lies inside that step, and only a sort step was looked for.

**Fix.** One function, `ties::is_ordered`, says whether rows come in an order.

**Test.** `script::gateway` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
