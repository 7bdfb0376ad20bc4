# txn/first-write-after-fence

**Showed.** A gateway that had been paused for long failed its next transaction with 40001.

**Cause.** It went on staging under a writer that the steward had fenced, and the replicas deleted those copies.

**Fix.** Each attempt checks the fences first, and opens a new writer if need be. A transaction that is open during the pause can still fail with 40001, and changes nothing.

**Test.** `fences::a_gateway_that_was_taken_for_dead_stages_under_a_new_writer` in the ingest crate's `stories`.

**Cost.** None.
