# promises/sparse-seqs-bar-a-late-batch

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · plain use · P6, P9, D6, D30

**Showed.** A plain table's retention was shortened and lengthened. A producer whose seqs are its times sends late batches that it has never sent. All 20 get a 410 without `may_repeat_expired`, which tells it to drop them, in 2 runs of 2. No limit covers such a table.

**Cause.** crates/ledger/src/rules/used_identities.rs:141 keeps eight ranges for each producer, and line 108 takes a joined range for certain.

**Fix.** It is open. This has been proposed: Keep the identity filter's entries of expired batches, and consult it within joined ranges. At least give such a refusal the reason `may_repeat_expired`.

**Test.** The case, which is expected to fail.
