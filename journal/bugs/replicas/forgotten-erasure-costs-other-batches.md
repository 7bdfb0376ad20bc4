# replicas/forgotten-erasure-costs-other-batches

**Found by** an independent check of storage and replication.

**Showed.** The ledger forgot the retraction of one batch. Twenty others, which an earlier and remembered `DELETE` had trimmed, could then only be given up.

**Cause.** A trimmed digest does not say which erasure made it, so every trimmed copy of such a folder was refused.

**Fix.** The notice of an erasure now ends with the last deletion that had a predicate, which earlier releases pass over. If the ledger remembers that, the forgotten removals took only whole batches, and every copy that has rows is taken back.

A forgotten `DELETE` has [its own fix](forgotten-delete-costs-other-batches.md).

**Test.** `a_forgotten_retraction_costs_no_batch_that_an_earlier_deletion_has_trimmed`.

**Cost.** A few bytes for each shard.
