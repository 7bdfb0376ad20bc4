# known/restart-takes-an-expired-token

**Found by.** An independent check.

**Showed.** After a restart of all nodes, a gateway with a slow clock honoured a token that had expired meanwhile, until the ledger's next anchor. One with a fast clock refused a good token.

**Cause.** Tokens went by the later of the gateway's clock and [the last anchor](slow-clock-takes-an-expired-token.md).

**Fix.** For a token with an end, the gateway asks the voters for the time, and carries that on for five seconds by its monotonic clock. It is that of most wall clocks, or the ledger's steady time if that is later.

**Test.** `secrets::tokens_go_by_the_voters_clocks_from_the_first_request_on` in `queries`.

**Cost.** Every five seconds such requests wait for a round trip, or 200 ms if a voter is silent.
