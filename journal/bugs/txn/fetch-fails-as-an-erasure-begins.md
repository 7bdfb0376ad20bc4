# txn/fetch-fails-as-an-erasure-begins

**Showed.** On a healthy cluster with an erasure every few seconds, 4 of 8,700 fetches got a retryable 503, `no good copy … is within reach`. `verify` then exited with 1.

**Cause.** From reading: a fetch reads the table's removals once. If an erasure begins just after that, every holder is further on than the gateway, and none suits it.

**Fix.** The fetch begins again if an erasure has begun meanwhile.

**Test.** The case.
