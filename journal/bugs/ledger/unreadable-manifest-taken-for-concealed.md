# ledger/unreadable-manifest-taken-for-concealed

**Showed.** By reading, and then by a test: a worker that could not read its manifests at its start said that none spells out a `cluster_by` value. One from before the upgrade would have outlasted an erasure.

**Cause.** The pass that conceals them runs once, and passed over an unreadable one, to be written over as lacking. But one that could be read again was kept as it was.

**Fix.** Such a manifest is noted as lacking at once, and the pass is repeated until it has read them all. A failed deletion of needless manifests is also tried again, so that none of those holds it up.

**Test.** `sealing::a_manifest_that_cannot_be_read_does_not_count_as_concealed`, in the ledger's suite `cluster`.

**Cost.** Every erasure waits for a worker that has been unable to read a manifest since its start, until that is read, fetched anew or deleted.

**Attack.** An independent check found by reading that a manifest that is rotten, even on every holder, does not hold up this pass, since it can be read; nor does one that is missing or of an earlier format.
But a disk that took writes and failed all reads had its manifests fetched and written again without a pause, since each pass noted them as lacking anew. Passes are now two seconds apart. The test above also counts
the changes to the disk: over 300 in five seconds without the pause, and at most 50 with it.
A second check found by reading that the pause loses no pass: until one has succeeded, the loop never waits without a timeout.
