# ledger/slow-links-stop-upkeep

**Showed.** With round trips of 1 s, batches were saved and queries were right. But the status said for good that there was no leader and that all other nodes were dead, gateways were not ready, no erasure began, and `DROP TABLE` timed out. No dead worker would have been replaced, and one that restarted did not come back.

**Cause.** Only Raft's timeouts followed the length of the links. Surveys, the voters' clocks, the probes of erasure and a worker's polls all had one second. A connection whose answer took over 800 ms was closed in favour of any idle one.

**Fix.** Those timeouts grow by as much as the lease has (`Ledger::stretched`). A worker, which has no lease, waits longer with each replica that times out in a row. An idle connection supersedes a stalled one only after 2 s. A listing waits a little for a replica that is changing its lease.

**Test.** `layout::round_trips_of_a_second_stop_no_upkeep`, in the suite `stories` of `tallyfold-ingest`, and `pulse::tests::an_idle_connection_does_not_supersede_one_that_waits_for_a_distant_node` in `tallyfold-net`.

Two more kinds of distance were [mended later](far-nodes-look-dead.md).

**Cost.** None on links under 200 ms, but that a worker which reaches no replica tries each for up to 4 s. The calls on a connection that has gone silent fail up to 2 s later, if the two nodes have a second one.
