# ledger/forgotten-before-fingerprints

**Open.** What is left of [only-witness-loses-its-file](only-witness-loses-its-file.md), whose fixes are what was tried. It needs an epoch that was closed before timelines had fingerprints, and after the ledger had forgotten.

**Showed.** In a story, a worker returns without its witness, with a forgotten batch at the snapshot of one of the ledger's and with as many rows. Every holder says that it has lost the manifest. The worker is fed.
The same holds if the only holders with the manifest are away and retiring.

**Cause.** Of such a batch the ledger has the snapshot, the rows and the second, which fit, and the epoch's digest. That is a sum over all the epoch's batches, also those that came after the worker's last, or have expired.
If nobody lists one of those, its term is unknown, and the sum agrees with any list. A sound worker with the last copies then shows just what this one shows, so no rule can feed the one and stop the other.
To stop both was tried, and kept a sound cluster down for good.

**Test.** `tails::tests::a_tail_is_found_out_though_every_manifest_is_lost`, in the ledger's own tests, is expected to fail.

**Attack.** An independent check mended the part in which a holder has lost the manifest but still lists the whole epoch. The worker cannot wait until the manifest has been made again, since nothing says whether it
[ever can be](old-manifest-unguessable.md), and it need not. A holder that lacks the manifest is asked for its list, within the same 5 s, and a list with the epoch's digest is as good as the manifest. Any other list, or none, changes nothing.
That also ends the wait for a silent holder. When a manifest is made again, such a list now goes before all the holders' lists together, where one forgotten batch could spoil them.
`a_list_with_the_digest_of_the_epoch_stands_in_for_its_manifest` and `a_list_with_the_first_digest_goes_before_one_with_a_forgotten_batch` fail without this. No message has changed.
No list has the digest once one of its batches has expired or had its keys narrowed, or while it lacks the seqs, as those of format 3 do at first.
Another check only read this, and found nothing. The digest covers every field of every entry, so a list that has it is the manifest, but for the concealing of keys, which is not compared. The manifest made from it keeps the epoch's digest.
