# feeds/kafka-takes-a-commit-for-a-purge-after-the-upgrade

**Found by** an independent check of the consumer's repair.

**Showed.** After the upgrade, the first marker of a transaction in a compacted topic stopped a consumer that had been up to date a moment before.

**Cause.** Release 0.6 kept no time, which read as 1970.

**Fix.** A table without a time takes that of its last saved record, unless that lies in the future or is the broker's. This trusts the producer's clock once. The message says that one run with `--skip-deleted` is enough.

**Test.** The case, and `a_gap_that_may_have_held_a_tombstone_stops_the_consumer` in `tests/kafka/messages.py`.
