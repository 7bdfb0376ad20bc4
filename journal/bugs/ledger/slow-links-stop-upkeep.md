# ledger/slow-links-stop-upkeep

**Showed.** With round trips of 1 s, batches were saved and queries were right. But the status said for good that there was no leader and that all other nodes were dead, gateways were not ready, no erasure began, and `DROP TABLE` timed out. No dead worker would have been replaced.

**Cause.** Only Raft's timeouts followed the length of the links. Surveys, the voters' clocks, the probes of erasure and a worker's polls all had one second.

**Fix.** Those timeouts grow by as much as the lease has (`Ledger::stretched`). A worker, which has no lease, waits longer each time that all replicas have failed it in turn.

**Test.** `layout::round_trips_of_a_second_stop_no_upkeep`, in the suite `stories` of `tallyfold-ingest`.

**Cost.** None on links under 200 ms, but that a worker which reaches no replica tries each for up to 2.8 s. Beyond 800 ms a connection still looks stalled now and then, and is replaced, which fails a call with 503.
