# known/retracted-batch-returns

**Showed.** One part of a keyed batch was given up, the batch was retracted, and its other part expired. A late retry was then saved, and the retracted row counted again. An independent check of the journal's limits repeated it.

**Cause.** Only the parts that count get a tombstone, and it expires with their rows. The given-up part then passed for one that may be sent again.

**Fix.** A retraction also leaves a gap, which names the batch's snapshot and does not expire. A given-up part keeps its identity if such a gap reaches below the watermark, also if its record was lost with its manifest. A tombstone for the given-up part would have changed the counts of its loss, and needs that record.

**Test.** The case, and `keys::nor_does_it_once_the_retracted_parts_have_expired` in the ingest crate's `stories`.

**Cost.** The retry gets a 409, and so does that of a given-up part whose snapshot, or merged gap, is shared with another expired removal.
