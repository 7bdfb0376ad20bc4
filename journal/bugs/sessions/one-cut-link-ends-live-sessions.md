# sessions/one-cut-link-ends-live-sessions

**Found by** an independent check of the change that repeats lone writes in one place, which had caused it.

broken promise · one fault · D3, P46

**Showed.** The link between two gateways was cut for 40 s. Each ended the other's sessions with temporary tables, though those were confirming writes.

**Cause.** One gateway marked a session after seven searches of its own.

**Fix.** A gateway that gets no answer from another asks the voters to try. A search counts only if most of them reply, and none has had an answer. That takes one new message of version 13, which is sent only while a gateway with temporary tables is silent. Otherwise one small probe takes the place of the lists of all sessions.

**Test.** The case, and `starving::one_cut_link_ends_no_session`.
