# replicas/released-copy-without-an-entry-is-given-up

**Found by** reading, in an independent check of the replicas' fixes.

**Showed.** A worker died between a batch's copy and its entry, and was replaced. The holders then lost their rows and manifests. The batch was given up, although that worker was back and had it.

**Cause.** Only present holders were asked for copies without entries.

**Fix.** Released holders are asked too. The batch is kept under a new identity, and the replicas fetch it.

**Test.** The case, and `a_replaced_holder_counts_with_a_copy_whose_entry_it_never_got`.
