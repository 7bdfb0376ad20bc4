# ledger/too-many-deletions-in-doubt

**Showed.** A `COMMIT` that the ledger had refused, since 1,024 removals were waiting, got 08007.

**Cause.** Every retryable error of a commit was called an unknown outcome, also the ledger's own verdict.

**Fix.** `Ledger::transact_with` tells a verdict from the failure to get one, and calls only that in doubt.

**Test.** `removals::too_many_deletions_are_refused_for_certain`, in the suite `queries` of `node`.

**Cost.** None.
