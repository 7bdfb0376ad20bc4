# pairs/new-epoch-hides-expired-rows

**Showed.** In the history of seed 761176, a gateway that had just restarted confirmed a batch of a table with `expiry = 'row'`, and told of no expired row. One of its rows never counted, and so never reached the table's view.

**Cause.** A commit names the later of its partition's epoch and the watermark's last rise that its sender knows. If a replica had restarted after a rise, the epoch alone satisfied the ledger, and the reply counted by the older watermark.

**Fix.** The sender looks the table up again once it has made the copies. That is after it has read the epoch, so it knows every rise that the epoch vouches for. A later rise makes the commit stale, as before.

**Test.** `saving::a_new_epoch_does_not_hide_that_rows_have_expired_on_the_way` in the ingest crate's `stories`, which was seen to fail without the fix. Five tries from outside missed the window, so there is no case.
