# queries/finished-groups-swell-at-the-gateway

**Showed.** An independent check of queries asked for the latest of three long texts for each of 210,000 meters. A gateway of 256 MiB reached 579 MiB.

**Cause.** A reply holds a shared text once, and was sized so. The gateway then wrote it out for each group.

**Fix.** A worker sizes a sample of its groups with their texts written out, and asks for a shuffle if they exceed its share. A size in each reply would have changed a message.

**Test.** The case, and `shuffles::groups_that_share_long_texts_are_sized_by_them` in the node's `queries`.

**Cost.** Groups with long texts are shuffled sooner.
