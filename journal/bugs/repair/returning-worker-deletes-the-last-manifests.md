# repair/returning-worker-deletes-the-last-manifests

**Found by** an independent check of repair.

**Showed.** A replaced worker returned after all three replicas had lost their disks. Its rows came back, but it deleted its manifests, so every sealed batch with parts was fetched in another order for good.

**Cause.** A released shard's manifests were deleted at once, while its rows stayed until the replicas had them. Nor did a replica ask a former holder for a manifest.

**Fix.** They stay until two replicas say that they have every manifest that far. A replica that gets none from its peers or the ledger asks all other workers, which replaces the rule for quarantined stores. Whoever looks for a lost manifest asks the holders once more at the end, since it may have passed to them meanwhile.

It costs a released worker one call to each replica, and a manifest that no holder has one call to each worker at each try.

**Test.** The case, and `sealing::a_former_holder_keeps_the_last_manifests_until_the_holders_have_fetched_them` in the ledger's `cluster`.
