# tools/unlisted-set-aside-taken-for-empty

**Showed.** By reading, and then by a test: a folder under `set-aside` that could not be listed at a start counted as empty. For that life no batch would be taken back from it, erasures would be called done despite its rows,
and the manifests that are kept for it could be deleted.

**Cause.** Any error in listing it counted as no files.

**Fix.** The node does not start, as when it cannot list a shard's folder, and names it.

**Test.** `set_aside::tests::a_folder_that_cannot_be_listed_is_not_taken_for_empty`, in the binary's crate.

**Cost.** None on a sound disk.

**Attack.** An independent check read it for ways to stop a sound node, and found none. A missing `set-aside`, an empty folder, a plain file and a dangling link there all pass. A folder that an operator has
put there and that the node may not read does stop the start, which names it.
