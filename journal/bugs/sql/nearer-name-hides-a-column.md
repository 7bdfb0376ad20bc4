# sql/nearer-name-hides-a-column

**Showed.** `… FROM t WHERE EXISTS (SELECT max(d) AS b FROM u HAVING b = 3)` compared the output `b`, where PostgreSQL compares `t.b`. So did a computed key of a subquery. In `SELECT b AS a FROM t ORDER BY (SELECT … WHERE d = a)`, `a` was the output. `public.t.a` read an inner alias `t`, `public.t` a `WITH` query called `"public.t"`, and `t.c0` an inner record `t`. `ORDER BY max(a)` sorted by an output called `"max(t.a)"`. And a name of two columns picked one in `HAVING`, in `ORDER BY (x)`, in the order of a `UNION` and in a `NATURAL` join.

**Cause.** DataFusion takes the nearest thing that has a name, whatever its kind. The checks of names looked at one query at a time.

**Fix.** One more pass over the syntax tree knows the columns of the outer queries, and refuses these names. An output whose name could be the text of a call has another while the rows are sorted.

**Test.** `names` in the suite of `sql`, and "Names that meet" in `dialect/cases.txt`, of `dialect` in `queries`.

**Cost.** Such a query or older view is refused even if both meanings give the same rows. Another alias mends it.

**Attack.** An independent check put 205 everyday statements and older views to PostgreSQL, and to the versions before and after the fix. It found one new refusal: `… AS "District (id)" … GROUP BY "District (id)" ORDER BY count(*)`, since every output with a bracket in its name was given another. Now only a name that looks like DataFusion's text of a call is (the line with `"Energy (kWh)"` in `dialect/cases.txt`). That [missed some, and refused others](output-called-like-a-computed-column.md). `r.meter = meter.id` in a subquery is refused, as it was before, but now with advice.
