# store/undeleted-shard-outlasts-erasure

**Showed.** A worker that had been replaced came back while its disk refused to delete files. It recovered, all rows were deleted, and `system.erasures` said done. The worker still had its whole former shard.

**Cause.** A shard's folder was deleted with one try, and else at the next start. A worker answered for the erasure of only those shards that it still served. The rows of a purged table stayed in the same way.

**Fix.** The deletion is tried every second, and the worker calls no erasure of that table done until it has succeeded.

Two relatives: the folder in which a sandbox has spilled its sorts, of which 140 MB were seen to stay, is also tried until it is gone, and a node does not start if it cannot delete those of its last process.
No erasure waits for a sandbox's folder, as none does for a query that is running.

**Test.** `garbage::no_erasure_is_done_while_a_former_replica_cannot_delete_its_shard`, in the ingest crate's `stories`, and `process::tests::a_folder_that_cannot_be_removed_is_tried_again`, in the sandbox crate.

**Cost.** An erasure waits for such a worker's disk.

**Attack.** An independent check saw both tests fail without the fix. A shard that comes back has a new folder, which the retries cannot reach, and nothing of the wait outlasts a restart.
By reading, one try at the sorts could keep a sound node from starting: a sandbox of the killed process may still be making files there, or the folder may be a mount point. The start now tries for a second
(`serve::tests::only_sorts_that_stay_keep_a_node_from_starting`). It also found [unreadable-manifest-taken-for-concealed](../ledger/unreadable-manifest-taken-for-concealed.md).

**Attack.** A second check read the start's patience. An empty mount point passes on the second try, and with no sorts there is no wait. Only an entry that can never be deleted, such as another user's
`lost+found` in a file system that is mounted on `sorts`, keeps the node from starting. No document offers such a mount.
