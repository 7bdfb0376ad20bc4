# sql/listed-array-is-rounded-before-its-cast

**Found by** an independent check of the casts of arrays. It is open, and release 0.6 has it too.

wrong answer · unusual use · P21

**Showed.** Beside a double, `ARRAY[total, share]::numeric(20,2)[]` turns 12345678901234.56 into 12345678901234.60. `::bigint[]` and `::text[]` go wrong likewise. In UTC, `array_agg(ts)::text[]` lacks the `+00` of each item.

**Cause.** The items get a common type before the cast, unless that is to times or to plain `NUMERIC`. A cast to `TEXT[]` does not look for instants.

**Proposed fix.** Cast each item first, for every type. That is done while a text is parsed, so it would also change the values of fills and views that 0.6 has stored. Those need a parse of their own first. It was not tried.

**Test.** The case and `sql/array-of-instants-loses-its-offsets`, which are expected to fail.
