# store/failed-sandbox-revives-rows

**Showed.** Sandboxes could not start while an erasure ran. It said `done`, and the deleted rows were back for good.

**Cause.** A row was kept whenever its predicate gave an error that is not retryable, and the death of a sandbox is `internal`.

**Fix.** A row is kept only for `bad_value` and `overflow`. Any other error fails the scan or the erasure, which is tried again.

**Test.** `erasure::a_predicate_that_fails_through_no_fault_of_a_row_spares_no_row`, in the store's suite.

**Cost.** Scans of rows that such a `DELETE` touches fail for as long as its predicate cannot run.
