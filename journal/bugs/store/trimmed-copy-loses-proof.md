# store/trimmed-copy-loses-proof

**Showed.** Bytes were changed in a way that CRC-32C cannot see, in a batch that an erasure trims.

- A trimmed copy in the log was scanned with the wrong value, and given to peers.
- A trimmed batch of a changed segment was given to peers, even after its own replica had refuted it.
- A whole copy that changed after its first read was trimmed as it was. The new segment's hash then vouched for the wrong value, also after a restart.

**Cause.** A trimmed batch has no digest, and only a scan of a segment checked anything in its place. Whoever fetched one trusted its holder, which trusted its checksums. And a proof held for a whole life, also at the moment when the digest was about to be lost.

**Fix.** Some hash speaks for a trimmed batch wherever it lies.

- An erasure proves a copy or a unit anew before it trims it. So does each merge of segments from before an erasure.
- A copy that is trimmed in the log, taken from a peer, or unpacked from a file that was set aside gets a 128-bit hash of its bytes. A repair takes it before it compares the holders' copies. The log keeps the hash through its rewrites and checks it at each read. A copy that fails is damaged: it is lacking, and its file is kept.
- A segment gives out no trimmed batch that is refuted, or whose unit passes its checksums and fails its hash. The asker turns to another holder.

What is left is open, as [trimmed-batch-unproven](trimmed-batch-unproven.md).

**Test.** In `erasure` of the store's suite: `a_wrong_value_in_a_trimmed_copy_in_the_log_is_in_no_scan`, `no_change_to_a_copy_that_was_trimmed_in_the_log_is_given_out`, `a_trimmed_batch_of_an_altered_unit_is_given_to_no_peer` and `an_erasure_does_not_vouch_for_a_change_since_the_last_proof`. In `proofs` of the stories of ingest: `a_trimmed_copy_from_a_peer_is_fetched_again_if_it_changes_in_the_log`.

**Cost.** The store's log has a third kind of record, which takes 16 bytes more than a copy. Ordinary saves do not use it, and old logs are read as before. A fetch of a trimmed batch reads and hashes all of its unit, and so does a merge of segments from before an erasure. An erasure decodes the copies in the log once more. If every holder has a changed unit, its trimmed batches stay lacking, although some of them may be right.
