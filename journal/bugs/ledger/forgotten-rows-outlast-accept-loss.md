# ledger/forgotten-rows-outlast-accept-loss

**Showed.** On real processes, a worker was down while a loss was accepted, and came back without its `witness` once the ledger had passed the snapshots that it had followed. The cluster called itself
`healthy`, and a complete answer had a sum of 3011 where the listed batches had 14: the worker gave forgotten batches for the new ones. A `witness` that cannot be read at the start counts as none,
and after a power loss it may be a second behind the rows.

**Cause.** Only the witness said which history a worker's rows were of. Rows testified only while they were ahead of the ledger, and even then only by the hindmost table of each partition, so that one idle
table silenced them. The news of an accepted loss also moved the witness of a worker on that had yet to show its rows.

**Fix.** A worker's first poll says how far its furthest shard has come. If that is beyond its witness, and the witness has not heard of every accepted loss, the worker sets its rows aside as any witness
of the loss does. A worker with rows takes no such news before that poll. A witness is synced at once when it hears of a loss.

**Test.** `forgetting::rows_that_no_witness_vouches_for_do_not_outlast_an_accepted_loss` and `the_news_of_an_accepted_loss_vouches_for_no_rows`, in the ledger's suite `cluster`, and
`set_aside::rows_testify_beside_a_table_that_has_been_idle`, in the stories of `ingest`. [One story needed more](only-witness-loses-its-file.md).

**Cost.** A byte in each poll. In a cluster that has ever accepted a loss, a worker that loses its `witness` stops once, and takes its rows back from `set-aside`, though they may have been right.

An independent check read it for a power loss on all nodes, folders from before the upgrade, a new worker and a second start, and found no loop and no sound cluster that stops. The simulation's test and the suite `hostile` pass.
By reading, a worker that is down while a loss is accepted also sets right rows aside, and takes them back, if its last page ended in an entry without commands, such as an election's.
