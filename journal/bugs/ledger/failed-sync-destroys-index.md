# ledger/failed-sync-destroys-index

**Showed.** On each voter one sync of the index failed and then one write. After a restart all three deleted their ledgers.

**Cause.** A failed checkpoint was tried again on the same tree, whose memory lagged its files, and overwrote the list of tables that was in use. A
damaged index was then deleted as soon as any other replica existed.

**Fix.** A tree writes nothing more after a failed flush, and a failed sweep ends the life, so that the tree is opened afresh. A damaged index is
given up only as in ledger/known-damage-served.

**Test.** `a_tree_whose_flush_has_failed_writes_nothing_until_it_is_opened_again`, among the ledger's unit tests.

**Cost.** A failed checkpoint restarts the replica, as a failed write of the log did.
