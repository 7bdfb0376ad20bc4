# replicas/unlisted-copy-of-an-outlined-epoch

**Found by** reading the code for [a copy whose entry a power loss took](power-loss-takes-a-copys-entry.md).

**Showed.** A worker was killed in the second between a batch's copy and its entry. It stayed away until that epoch was beyond `detailed_batches`, and all holders had lost its rows and its manifest. A give-up then took the batch, although the worker was back with the copy.

**Cause.** A copy is made before its commit, so it does not show that it counts. The ledger has only the epoch's amounts and the sum of its entries' hashes, and those take in identities that no copy has. So a committed copy looks like that of an aborted transaction, or of a try whose batch was then saved in another partition.

**A limit.** No rule can tell them apart by then. These ways were thought through, and none was built:

| option | verdict |
| --- | --- |
| count the copy if the amounts allow it | It may count rows twice, or rows that were never committed. |
| refuse the give-up | Nearly every worker that dies under load has such copies, and they still could not come back. The only way on would be to delete its log, with the listed batches that do come back today. |
| guess the identity from the identity filter, and test it against the epoch's sum | The sum also has the hashes of the other lost batches, whose attempts and digests nobody knows. With one of those lost, no guess can be tested. |
| write the entry sooner | That narrows the second, but a worker can die before the commit itself. |
| keep the fingerprints while any worker is away or has a released shard | This would do, but for disks that are put back. Each replica of the ledger outlines by itself, and would need a new message to know that. One dead worker would lift the bound that `detailed_batches` sets. |

So the information no longer exists when the give-up needs it. It takes three destroyed replicas besides the death, and the batch is named as given up like any other.

The last option [was built later](unlisted-copy-comes-back-beyond-the-detail.md).

**Test.** The case demands that answers name the batch, are exact over the rest, and count it once when it is sent again.
