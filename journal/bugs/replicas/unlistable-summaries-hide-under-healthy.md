# replicas/unlistable-summaries-hide-under-healthy

**Found by** an independent check of storage and replication.

**Showed.** A shard's `superseded` or `summaries` could not be listed. An erasure waited for good, and `problems` was empty.

**Cause.** Only folders with rows were reported.

**Fix.** A worker whose erasure is unfinished tries to list those folders every five seconds, and names one that fails. The erasure must still wait, since such a folder cannot be emptied either.

**Test.** The case, and `a_folder_of_summaries_that_holds_up_an_erasure_is_named`.
