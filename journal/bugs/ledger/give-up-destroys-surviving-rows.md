# ledger/give-up-destroys-surviving-rows

**Showed.** With the manifests gone on all replicas and every row there, `lost` listed 16 batches, and to give them up was the only way back to `healthy`. With one bit flipped in each copy, the table could never be listed again (ledger/manifest-rot-unlistable).

**Cause.** An epoch counted as lost with its manifest, and a manifest could come only from the ledger's records or from a whole copy.

**Fix.** Of an epoch without a manifest, only what no holder has is lost. The leader makes such a manifest again: by a vote among damaged copies, proven by the digest, or else from the stores' listings, which now keep each batch's seq and saved rows, checked against the epoch's timeline. `Command::Reseal` records the new digest, and the ledger keeps that manifest for the holders. Files of format 3 have no seqs, and [learn them later](old-manifest-gone-unlistable.md).

**Test.** `given_up::manifests_are_made_again_after_removals_and_expiry` and `old_disks_keep_their_part_of_an_epoch`, in the suite `queries` of `node`; `copies_of_a_manifest_that_are_all_damaged_mend_each_other`, in the ledger's suite `cluster`. `losses::an_epoch_that_has_lost_only_its_manifest` demanded that the rows be given up, and now demands that all are kept and listed.

**Cost.** Two more columns at the end of each listing in segments and in the store's log, a new command, and the ledger's room for each resealed manifest.
