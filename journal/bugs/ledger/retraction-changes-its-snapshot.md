# ledger/retraction-changes-its-snapshot

**Showed.** The retraction of a truncated batch named another snapshot after a second `TRUNCATE` was erased.

**Cause.** Only the last erased truncation was remembered.

**Fix.** The state keeps the snapshot of each. Workers are not sent that list.

**Test.** `given_up::a_retraction_names_the_first_truncation`, in the suite `queries` of `node`.

**Cost.** A few bytes of the ledger's state for each `TRUNCATE`, for as long as the table lives.
