# ledger/forgotten-before-fingerprints

**Open.** What is left of [only-witness-loses-its-file](only-witness-loses-its-file.md), whose fixes are what was tried. It needs an epoch that was closed before timelines had fingerprints, and after the ledger had forgotten.

**Showed.** In a story, a worker returns without its witness, with a forgotten batch at the snapshot of one of the ledger's and with as many rows. Every holder says that it has lost the manifest. The worker is fed.
The same holds if the only holders with the manifest are away and retiring.

**Cause.** Of such a batch the ledger has the snapshot, the rows and the second, which fit, and the epoch's digest. That is a sum over all the epoch's batches, also those that came after the worker's last, or have expired.
If nobody lists one of those, its term is unknown, and the sum agrees with any list. A sound worker with the last copies then shows just what this one shows, so no rule can feed the one and stop the other.
To stop both was tried, and kept a sound cluster down for good.

Where other holders have lost the manifest but still list the whole epoch, the worker could wait until it has been made again. That was not built: nothing says whether it [ever can be](old-manifest-unguessable.md).

**Test.** `tails::tests::a_tail_is_found_out_though_every_manifest_is_lost`, in the ledger's own tests, is expected to fail.
