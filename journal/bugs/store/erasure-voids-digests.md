# store/erasure-voids-digests

**Showed.** Once one row of any batch had been erased, a fetch returned a wrong value of another batch from a spoilt replica.

**Cause.** The digest was skipped for every batch that is older than the table's last erasure.

**Fix.** Every copy is hashed (`ingest/src/proof.rs`). One that fails is refused unless it has fewer rows than the ledger says were saved. Such a trimmed copy is compared with those of the other holders within reach, and is refused if one with as many rows differs and none agrees. A backup reads one holder, and gets only the first of these checks.

**Test.** `proofs::a_batch_that_has_lost_no_row_is_still_proven_after_an_erasure`, in ingest's stories, and the unit test in `proof.rs`.

**Cost.** A trimmed batch is fetched from two holders. If just two are within reach and they disagree, it is refused until the third is back.
