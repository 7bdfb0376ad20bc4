# safety/explain-shows-hidden-table

**Showed.** `EXPLAIN` told a limited token a salary from a table that is hidden from it.

**Cause.** It printed the fragment of a cached partial, with the constants of the query that had made it.

**Fix.** A token that is limited to tables is told only the names of such steps.

**Test.** `scopes::a_limited_token_learns_no_constant_of_another_clients_query` in `end_to_end`.

**Cost.** None.
