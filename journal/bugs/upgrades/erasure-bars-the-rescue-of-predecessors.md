# upgrades/erasure-bars-the-rescue-of-predecessors

**Found by** an independent check of the operator's tools. It is open.

**Showed.** Release 0.5 had rewritten a keyed table, all copies of the successors were lost, and a `DELETE`'s erasure then fell due. The `as_of` that `give-up` names for copying the predecessors' rows gave a 503, and their fetch a 410. The only way on deletes those rows. Random runs met this in 4 of 29 such losses.

**Cause.** From reading. `Predecessors::as_of` is chosen without regard to the erasure. A look back behind that needs each partition's survivors, which the incomplete partition cannot tell until the give-up.

**Proposed fix.** Begin no erasure of a rewritten table while one of its partitions is incomplete. Where one has begun, let a fetch give a predecessor less the deleted rows.

**Test.** The case, which is expected to fail.
