# known/one-dead-node-ends-deletes

**Showed.** With one of three nodes dead, a table's 1,025th `DELETE` got a 429 for good. An independent check of the documents' limits repeated it.

**Cause.** The ledger keeps only so many deletions, and forgets none until every holder has erased them.

**Tried.** `b7533f32` finished a round without a holder that had been silent for `replace_after_ms`. But such a holder must quarantine the whole table, so [it could no longer give back a last copy](../replicas/excused-holder-cannot-give-its-copies.md). That change was undone.
To let it offer only the batches that no erasure has touched would still lose the other rows of those that one has.

**Fix.** The deletions keep waiting for the dead holder. The limit of 1,024 is there because each is a condition of every scan, and that ends on a worker once it has erased it. So from version 11 the leader records how far the workers that answer have come, and only later deletions count against that limit.

**Test.** The case, together with that of the excused holder, and `deletions_that_only_an_absent_holder_has_yet_to_erase_are_kept_and_stop_no_others` in the ledger's rules.

**Cost.** The ledger has them in memory, and a worker that starts is sent them in one page. So there is still a bound, of 65,536 deletions or 16 MiB of predicates for each table. The holder that returns has them all to apply.
