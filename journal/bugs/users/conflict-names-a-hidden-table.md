# users/conflict-names-a-hidden-table

**Showed.** A supplier's `SERIALIZABLE` transaction read a view with a security barrier, and wrote to its own schema. When a row of the view's table changed, its 40001 named that table.

**Cause.** The ledger's refusal quotes the name in the step that failed, and a commit passed it on.

**Fix.** If a transaction rests on any name that its token does not reach, its conflict names nothing. That covers a hidden view which was replaced, too.

**Test.** `postgres::a_conflict_names_nothing_behind_a_barrier`.
