# reads/gapfill-with-a-typed-null-fills-nothing

**Found by** an independent check of what SQL clients get.

**Showed.** A start of `NULL::timestamptz` left the gaps unfilled, without an error.

**Cause.** NULL was known only by its spelling.

**Fix.** An end is the first of its argument and the bounds of `WHERE` that is not NULL. If there is none, the query fails. It fails when it runs, since a statement is described with NULL for its parameters.

**Test.** The case, and `answers::gaps`.
