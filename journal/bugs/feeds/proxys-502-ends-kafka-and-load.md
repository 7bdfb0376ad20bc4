# feeds/proxys-502-ends-kafka-and-load

**Found by** an independent check of the clients.

broken promise · one fault · D42, D47, D49, P36

**Showed.** A gateway restarted behind a proxy, which answered with a 502 of its own. `kafka` and `load` ended with "a malformed reply". The shell said the same of an `INSERT` that had been saved. Release 0.6 has it too.

**Cause.** The client took every error without a node's envelope for a malformed reply, which is never repeated.

**Fix.** Such a 408, 429 or 5xx counts as no reply. So it is repeated where that is safe, and is otherwise called unknown. Any other status is named. It costs nothing.

**Test.** The case, `feeds/shell-calls-a-502-a-plain-error`, and `a_proxys_error_counts_as_no_reply`.
