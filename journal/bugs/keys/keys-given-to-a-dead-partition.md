# keys/keys-given-to-a-dead-partition

**Showed.** An independent check of keys had a collector send a meter of a healthy partition, while two replicas of its own home were down. Its fourth batch got a 503, and so did all later ones.

**Cause.** A meter that keeps coming through a producer is handed over to that one's home, whether or not the home takes batches.

**Fix.** Most replicas of the home must answer first. What remains is as the fault model says: a partition that fails just after it has gained a key owns it, and its batches wait. New keys have [their own fix](new-key-is-claimed-on-a-frozen-home.md).

**Test.** The case, and `keys::no_meter_is_handed_over_to_a_home_that_takes_no_batches` in the ingest crate's `stories`.

**Cost.** Three small calls for each hand-over, in the background.
