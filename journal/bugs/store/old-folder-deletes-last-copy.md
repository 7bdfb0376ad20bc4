# store/old-folder-deletes-last-copy

**Showed.** All three replicas started on folders from before an erasure. Each deleted every batch, hoping to fetch it from the others.

**Cause.** A folder that had missed an erasure dropped its old segments and copies whenever the layout listed a peer.

**Fix.** Old segments are set aside, and an old copy in the log is not collected while its batch is lacking. Both go when a peer has refilled the shard. If none can, the shard refuses, and an operator may `readmit` the files (docs/operations.md).

**Test.** `erasure::an_old_folder_neither_answers_nor_deletes_until_a_peer_has_refilled_it` and `an_operator_may_readmit_an_old_folder_with_its_removed_rows`, in the store's suite.

**Cost.** The ledger does not record which rows an erasure took. So if every replica has gone back, the partition refuses until an operator acts, and readmitted files bring their removed rows back.
