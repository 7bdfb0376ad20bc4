# store/first-audit-waits-at-each-unit

**Showed.** With one other holder cut off, the [first audit](old-trimmed-batch-answered-first.md) of a sound shard kept its queries waiting far beyond its two seconds.

**Cause.** Its patience was looked at only after all units, and each unit with a trimmed batch waited for that holder again: 0.4 seconds while it was suspect, and eight whenever the suspicion had lapsed.

**Fix.** Once the two seconds are over, it asks no holder that has been suspect since.

**Test.** `proofs::a_first_audit_does_not_wait_for_a_silent_holder_at_each_unit` in the stories of ingest.

An independent check read the fix for a first audit that never ends, and found none: one that fails stops at the same deadline. It ran no story of its own with files of format 3.

**Cost.** A holder that comes back just then is left to the later audits.
