# safety/second-delete-explodes

**Showed.** A `DELETE` after one with 22 conditions in its transaction took the node past its memory.

**Cause.** The earlier predicate became a `CASE` nested once for each condition, whose cost doubles with each level, and was added after the weight had been checked.

**Fix.** It is one flat `CASE`, and the weight is checked again with it.

**Test.** `removals::a_second_delete_follows_one_with_many_conditions`, in the suite `queries` of `node`.

**Cost.** None.
