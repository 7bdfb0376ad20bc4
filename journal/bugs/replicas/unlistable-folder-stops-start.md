# replicas/unlistable-folder-stops-start

**Found by** an independent check of storage and replication.

**Showed.** A node exited at every start with a bare `Input/output error`, since one shard's folder could not be listed.

**Cause.** Recovery passed the error on.

**Fix.** The folder is quarantined, and the shard is fetched into a new one. Its files are taken in if it can be listed later, and it is deleted once it can have no last copy. Errors of a listing name their path. Spilled sorts that cannot be deleted are moved aside, and hold up erasures instead of the start.

**Test.** `a_folder_that_cannot_be_listed_gives_its_batches_later_or_goes_once_they_are_fetched`.

**Cost.** A folder that can be neither listed nor deleted holds up erasures, and is named in `problems`.
