# ledger/newest-ledger-overwritten

**Showed.** An independent check put all voters back from older copies, and started them with a gateway whose `ledger` had every entry. The ledger stopped, as it should. But the gateway's log had been overwritten by then, so the steps of "When the ledger has forgotten" did not bring 20 confirmed batches back.

**Cause.** A replica refused only a leader that lacked entries which it had applied, and after a restart it has applied only those of its last checkpoint.

**Fix.** A replica that has restarted keeps its committed entries from such a leader too.

**Test.** `a_gateway_that_has_restarted_keeps_the_last_true_log_too`, in the ledger's suite `cluster`.

**Cost.** None.
