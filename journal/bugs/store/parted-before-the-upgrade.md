# store/parted-before-the-upgrade

**Showed.** Under 516628f a node's folder is copied, and a row is deleted and erased. The copy is put back, goes on for longer, has an erasure of its own, and is upgraded.
Then the ledger of the first history is put back, and the loss is accepted. febcaf38 answers with the erased row.

**Cause.** All that came before the upgrade was of timeline zero. A store that had been erased through a later snapshot of that timeline passed for one that had had the ledger's erasure.

**Why nothing can tell.** Format 3 kept nothing of an erased `DELETE` but its snapshot. So two histories that erased different rows leave ledgers that are equal byte for byte, as `two_histories_that_have_erased_different_rows_leave_the_same_ledger` shows.
Any rule treats a plain older copy of the ledger as it treats one of another history. Asking for a later batch that both list, or for the very same last erasure, was weighed earlier and tells them apart no better.

**Fix.** Both are refused. The [migration](../../migration.md) gives timeline zero a random id, so a ledger of format 3 that is put back and migrated again shares no erasure with any store. If febcaf38 had already drawn a timeline, the id is made from that one, and copies of that history still agree.
To refuse such a ledger outright was the first design. It would leave a cluster that has only that ledger down for good, though its tables without erasures can be verified by their digests.

**Cost.** After a ledger of 516628f has been put back under upgraded workers, the batches from before its last erasure of a table are not taken back. They stay under `set-aside`, and queries that need them fail until they are given up or the table is restored.
The case `ledger-from-before-the-upgrade` demanded that they come back, and so demanded this bug. This case replaces it.

**Test.** The case `ledger/parted-before-the-upgrade`, `upgrade_mishaps::a_ledger_that_was_abandoned_under_format_3_trusts_no_store_with_its_erasures`, and the tests in `rules/timeline_ids.rs`, which replace the expected failure.
