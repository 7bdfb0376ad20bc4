# history/failed-gateway-counts-as-refusal

**Showed.** In an independent check of [an earlier fix](slow-gateway-hides-refusal.md), a retraction at a worker got a 404 and took effect all the same. One gateway had refused it just before its batch was saved. The next carried it out, and its reply was spoilt.

**Cause.** The worker took every error of the other gateways for a refusal, but for a timeout or an absence. Yet a gateway whose reply cannot be read, or that says it is overloaded after a first try, may have carried the request out. Saves take the same path.

**Fix.** Any error that may be retried leaves the outcome unknown, and the client gets a 503.

**Test.** `resending::a_refusal_is_not_final_if_another_gateway_has_failed_in_any_way`, in the suite `stories` of `tallyfold-ingest`.

**Cost.** None.
