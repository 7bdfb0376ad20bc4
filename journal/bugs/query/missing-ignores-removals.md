# query/missing-ignores-removals

**Showed.** A partial answer said that it lacked 100 rows of which a `DELETE` had left 10. After a `TRUNCATE` an exact count was called partial.

**Cause.** The ledger does not know how many rows a `DELETE` took, and a shard was listed even if all its batches were removed.

**Fix.** Where a `DELETE` may have taken rows, an entry has `rows_at_most` in the place of `rows`. A shard with no batch left is not listed. It is still asked, so `wait` and `refuse` need it.

**Test.** `caveats::a_partial_answer_does_not_lack_removed_rows` in the node's `queries` suite. The differential fault run demands the same number as before, under either name.

**Cost.** A client that reads `rows` in `missing` must allow for its absence.
