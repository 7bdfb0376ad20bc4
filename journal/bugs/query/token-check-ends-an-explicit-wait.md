# query/token-check-ends-an-explicit-wait

**Open.** The refusal is a retryable 503, and no answer is wrong. [The fault model](../../../docs/guarantees.md#the-fault-model) warns of it.

**Showed.** In a secure history, a query with `"on_unreachable": "wait"` was sent away after 0.7 s of its 2.5, by a gateway that was cut off.

**Cause.** Any token but the root's is checked against the ledger before the request's options are known. That check gives up as soon as the gateway takes itself for cut off.

**Way out.** Send the query again, at best to another gateway.

**Test.** The case, which CI expects to fail. A secure history may meet it too.
