# clients/drop-takes-a-renamed-view

**Showed.** In an independent check of clients, a transaction's `DROP MATERIALIZED VIEW` took a view that another client had renamed meanwhile.

**Cause.** The ledger dropped it by its id alone.

**Fix.** From version 11 it must still have its name, as a plain view must.

**Test.** The case, and `a_drop_spares_a_view_that_has_been_renamed` in `end_to_end`.
