# safety/privilege-ignores-what-a-view-reads

**Showed.** An independent check of tokens was told by `has_table_privilege` that it could read a view of a hidden table, and `system.tables`. Neither worked.

**Cause.** Only the right on the name itself was asked for.

**Fix.** A limited token may select from a plain view if that can be planned in its catalog. The tables of the catalog and of the system go by their own rules.

**Test.** The case, and `a_token_has_the_privileges_whose_statements_it_may_run` in `end_to_end`.

**Cost.** None.
