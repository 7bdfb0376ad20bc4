# query/token-check-ends-an-explicit-wait

**Showed.** In a secure history, a query with `"on_unreachable": "wait"` was sent away after 0.7 s of its 2.5, by a gateway that was cut off.

**Cause.** Any token but the root's is checked against the ledger before the request's options are known. That check gives up as soon as the gateway takes itself for cut off.

**Fix.** For such a query the check is repeated until its timeout, on both ports, and no work is done meanwhile. Over HTTP the body of an unchecked request is read only if the gateway's stale ledger has its token.

**Test.** `postgres::operator::a_query_that_asks_to_wait_waits_until_its_token_can_be_checked` in `end_to_end`.

**Cost.** None.
