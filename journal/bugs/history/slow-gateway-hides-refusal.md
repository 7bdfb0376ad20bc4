# history/slow-gateway-hides-refusal

**Showed.** On a busy machine, `bench --faults --seed 220728` got a 503 where a 409 was due, for the replacement of a batch that had long been removed. No answer had been lost.

**Cause.** A worker asks a second gateway after half a second, and then took any refusal for an unknown outcome.

**Fix.** It waits up to 3 s for the others that it has asked. A success of any counts, and if all refuse, the refusal is final.

**Test.** `resending::a_refusal_is_final_if_all_the_gateways_that_a_worker_has_asked_refuse`, in the suite `stories` of `tallyfold-ingest`.

**Cost.** Beside a frozen gateway, such a 503 comes up to 3 s later.
