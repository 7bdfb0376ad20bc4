# known/slow-clock-takes-an-expired-token

**Showed.** An independent check of the documents' limits restarted a gateway with a clock that was 30 minutes slow. A token that all gateways had refused as expired read and wrote there again.

**Cause.** Only the gateway's own clock was compared with the token's end.

**Fix.** It is compared with the later of that clock and the time of the ledger's last anchor, and the leader anchors as soon as a token has expired. To revoke the token, as was proposed, would have taken it off the list, and could not be undone after a jump of most clocks.

**Test.** The case, and `secrets::a_gateway_with_a_slow_clock_refuses_an_expired_token` in the node's `queries`.

**Cost.** A gateway with a slow clock honours a token for up to the half second until that anchor, and its lease. If `cluster set-time` has put the ledger's time ahead, tokens expire by that. No format changes.
