# ledger/unreadable-manifest-taken-for-concealed

**Showed.** By reading, and then by a test: a worker that could not read its manifests at its start said that none spells out a `cluster_by` value. One from before the upgrade would have outlasted an erasure.

**Cause.** The pass that conceals them runs once, and passed over an unreadable one, to be written over as lacking. But one that could be read again was kept as it was.

**Fix.** Such a manifest is noted as lacking at once, and the pass is repeated until it has read them all. A failed deletion of needless manifests is also tried again, so that none of those holds it up.

**Test.** `sealing::a_manifest_that_cannot_be_read_does_not_count_as_concealed`, in the ledger's suite `cluster`.

**Cost.** Every erasure waits for a worker that has been unable to read a manifest since its start, until that is read, fetched anew or deleted.
