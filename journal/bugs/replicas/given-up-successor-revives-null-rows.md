# replicas/given-up-successor-revives-null-rows

**Found by** an independent check of operations.

**Showed.** A column of a keyed table was retyped. All copies of the rewritten batches were lost and given up, while the older batches survived. Their rows then counted with NULL in that `NOT NULL` column. A resend was a duplicate, and mended nothing. `02dc40cf` does the same.

**Cause.** A rewrite only supersedes a keyed table's batches, so they win again once their successors are gone.

**Fix.** The listing of a loss finds these *predecessors*, and the give-up is refused unless the operator names their number too. The refusal gives the snapshot at which their values can be read first. They are then given up with their successors, and [are not counted](rewritten-rows-are-given-up-twice.md).

| option | verdict |
| --- | --- |
| give up the older batches unasked | It was built and run. It destroys the last copy of the values, which a look back had still given. |
| retract the older batches | A tombstone is for a whole identity, but a successor may be lost in one partition only. The next erasure would also take the values unasked. |
| fill their rows again | No record has the expression of the fill. |
| keep them from counting | Scans, caches, listings, fetches and backups would each have to know, and a fill on reading will make that needless. |
| refuse queries after the give-up | It needs a stored state to say when the refusal ends. |
| refuse the give-up until the operator takes them too | Chosen. Nothing is lost unasked, and what follows is a state that all code knew already: both forms are given up. |

They are found from the workers' lists, as the earlier batches of the shard that have no successor there any more. That needs no manifest, and also covers a restored table and a fill that made no successors.

It was a wrong guess that a look back can always read them. A worker that has restarted without some manifest answers no query of that shard. A listing and a fetch of the earlier snapshot do work then, since they no longer look for successors that came later.

**Not covered.** A predecessor whose own manifest is lost may not be readable before the give-up. Rows that a give-up by `bb7305f1` has already revived go on counting, until they are deleted or sent again under another identity.

**Test.** The case, `predecessors_go_with_their_successors_or_nothing_does` and `a_later_loss_takes_no_predecessor`. The case now takes the way out that the refusal names.

The case is now in `upgrades/`, since only release 0.5 rewrites batches.
