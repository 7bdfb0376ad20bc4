# history/erasure-is-late

**Showed.** An erasure took 48 s under a setting of 15 s, after a batch had been retried at another worker.

**Cause.** It waited for an uncommitted copy, whose fence was held back by a lease for 30 or 60 s and raised only every 10 s.

**Fix.** When an erasure begins, each gateway recalls its leases and raises its fence, and does so again at growing pauses. A worker gives a lease back only when no attempt is under way in it, so no batch is made to fail.

**Test.** `fences::an_erasure_does_not_wait_for_leases_to_run_out` in the ingest crate's `stories`.

**Cost.** One new message. During an erasure, workers take new leases more often.
