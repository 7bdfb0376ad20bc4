# ledger/fast-gateway-answers-a-future-time

**Found by** an independent check of the ledger's fixes.

**Showed.** A gateway whose clock was 20 minutes ahead counted one row as of a time 10 s ahead. Once that time had passed, it counted two.

**Cause.** By its own clock the time had come, and the newest snapshot was the last one with an earlier stamp.

**Fix.** That of [the slow gateway](slow-gateway-refuses-a-past-time.md).

**Test.** The case, and the same Rust test.
