# ledger/old-manifest-gone-unlistable

**Open.** The rest of ledger/give-up-destroys-surviving-rows. With the manifests gone, the seqs are on no disk: the identity filter has only hashes and sets of offsets, which do not say which batch had which. It could be forestalled by writing the seqs into old segments while their manifests are there, which has not been built.

**Showed.** A folder of format 3 loses every copy of a manifest. Its rows are still served and cannot be given up, but the table cannot be listed, verified or backed up, retries of those batches get a 503, and the cluster is not `healthy` until they expire.

**Cause.** A manifest is made again from the stores' listings, and those of format 3 have no seqs.

**Fix.** None for copies that are gone. Copies that are only damaged mend each other.

**Test.** The case `ledger/old-manifest-gone-unlistable`, which is expected to fail.

**Cost.** None.
