# keys/new-key-is-claimed-on-a-frozen-home

**Found by** an independent check of keys.

**Showed.** Two replicas of a collector's home were frozen. Its batch of new meters got a 503 for as long as they stayed so.

**Cause.** New keys were claimed for a home that nobody had called since it froze. No other partition could take them afterwards.

**Fix.** Most replicas of each partition that would get keys must answer first. One that does not is passed over. A partition that fails after it has answered still owns its keys, as the fault model says.

**Test.** The case, and `no_new_key_is_dealt_to_a_partition_that_has_just_fallen_silent`.

**Cost.** A round trip and three small calls for each such partition, for every batch with [keys that prove to be new](../../look-ups-of-owners.md). A cluster of one partition is spared that.
