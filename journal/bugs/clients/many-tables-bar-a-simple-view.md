# clients/many-tables-bar-a-simple-view

**Showed.** An independent check of clients could not make a simple materialized view beside 1,800 other tables.

**Cause.** The loading of the catalog into the sandbox counted as the cost of planning the view.

**Fix.** Only the planning is measured. A view with a retention, which every node plans too, was not measured at all, and now is.

**Test.** The case, and `a_large_catalog_does_not_count_against_a_view` in `end_to_end`.

**Cost.** None.
