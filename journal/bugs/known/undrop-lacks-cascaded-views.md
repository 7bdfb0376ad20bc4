# known/undrop-lacks-cascaded-views

**Showed.** An independent check of the documents' limits got a 404 for a plain view after `DROP TABLE … CASCADE` and `UNDROP`.

**Cause.** Plain views had no grace period.

**Fix.** The ledger keeps the plain views that a transaction drops with a table which they may read. Each returns at the commit after which all its sources are back as they were. They are not in the catalog, where a limited token would see them with the dropped table.

**Test.** The case, and `undrop_brings_back_the_views_of_a_cascade_that_still_mean_the_same` in `end_to_end`.

**Cost.** It needs version 11, and up to 16 MiB of the ledger's state.
