# store/sole-replica-old-folder

**Showed.** A partition's only replica started on a folder from before an erasure, and counted 20,000 rows where 10 were left.

**Cause.** With no peer to fetch from, the folder was declared clean.

**Fix.** It is treated [like any other old folder](old-folder-deletes-last-copy.md): its files are set aside, and the shard refuses.

**Test.** `erasure::an_old_folder_neither_answers_nor_deletes_until_a_peer_has_refilled_it` and `an_operator_may_readmit_an_old_folder_with_its_removed_rows`, in the store's suite.

**Cost.** Such a partition is out of reach until an operator restores a newer copy, gives the batches up, or readmits the files.
