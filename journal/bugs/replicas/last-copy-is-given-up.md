# replicas/last-copy-is-given-up

**Found by** an independent check of storage and replication.

**Showed.** A batch was given up, and its copy collected, although a holder had that copy.

**Cause.** A store writes an entry up to a second after its copy. With the manifest lost too, nothing named the copy.

**Fix.** Holders are asked for copies without an entry that have the fingerprints of the epoch's timeline. Such a batch enters the new manifest under a `recovered~` producer. A retry with its rows gets a 409 that names it. See [the design](../../last-copies.md).

**Test.** `a_copy_whose_entry_and_manifest_are_lost_is_kept_under_a_new_identity`.

**Cost.** Until version 11 is active, a give-up waits while a holder has such copies. A copy that was fetched after an erasure has a salted digest, and is not recognised.
