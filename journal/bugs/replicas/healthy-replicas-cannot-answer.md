# replicas/healthy-replicas-cannot-answer

**Found by** an independent check of storage and replication.

**Showed.** Replicas that had fetched 150 states of 20,000 keys were `healthy`, and answered nothing for minutes.

**Cause.** Each chunk of suspects was elected over the whole step, and each half of that span searched all earlier rows again. Health knew nothing of the resolver.

**Fix.** One half hands its winners to the next, and suspects that are marked already are passed over. A worker that has yet to resolve what came before its start or move is not `healthy`. See [the design](../../resolver-backlog.md).

**Test.** `a_backlog_of_restatements_costs_reads_in_proportion_to_its_length`.

**Cost.** None.
