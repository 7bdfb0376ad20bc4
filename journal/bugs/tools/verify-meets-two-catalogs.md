# tools/verify-meets-two-catalogs

**Showed.** Two columns swapped their names after `verify` had read the catalog. It called the right answer a MISMATCH. A view that was replaced then had the same effect.

**Cause.** The cluster and `verify` looked the names up at different moments.

**Fix.** After a failure it reads the catalog again. If the query's plan or the version of one of its tables has changed, it asks anew, up to three times.

**Test.** `verify::a_right_answer_is_not_judged_by_names_that_have_changed_meanwhile`, end to end.

**Cost.** One more look at the catalog for a failure.

**Attack.** An independent check read it: only an answer that holds by one catalog passes, and a failure stands if the names are unchanged.
