# saving/replacement-ignored-after-rename

**Showed.** Batches `p/1` and `p/2` are saved, and a column is renamed. `PUT …/p/2?replaces=p/1` with the rows of `p/2` then got a 200, and `p/1` went on counting. Before the rename it got the 409 that is due. Found by an independent check.

**Cause.** A refused batch is tried as a replay under the table's former names. That compared only the rows, and forgot the clause.

**Fix.** Such a replay with `replaces` is judged by the ledger, like any other.

**Test.** `resending::a_batch_that_replaced_nothing_is_no_replacement_after_a_rename` in the ingest crate's `stories`.

**Cost.** None.

**Attack.** An independent check read the path and ran its test, and found no fault: the replay makes no copy, and its attempt can never be committed.
