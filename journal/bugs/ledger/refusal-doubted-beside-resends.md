# ledger/refusal-doubted-beside-resends

**Showed.** In the simulation of b7bce3e0, seed 4100068, a second replacement of a batch got a 503 that said "an earlier try may have taken effect" in place of its 409, from a cluster that was `healthy`.

**Cause.** A refusal proves nothing if the request's command was sent twice. The gateway counted resends for all its requests together, so one slow commit put every refusal of that moment in doubt, even of requests that had sent no command. 516628f did not have that guard.

**Fix.** A request that has submitted no command keeps its refusal. One that has is still doubted if any command was resent meanwhile, which errs on the safe side.

**Test.** `removals::a_refusal_is_certain_while_other_requests_are_resent` in the suite `queries`.

**Cost.** None.
