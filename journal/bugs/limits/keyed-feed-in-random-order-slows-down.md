# limits/keyed-feed-in-random-order-slows-down

**Found by** an independent check of the limits, as a lead.

broken promise · unusual use · P44, D76

**Showed.** A keyed feed whose rows came in no order fell from 95,000 to 5,000 rows a second within 4 million rows. In the case, the first four millions took 14, 28, 33 and 35 s.

**Cause.** Nearly every row is earlier than its series' newest, and so a suspect. The index of recent keys has one entry for a batch's rows of one cohort and time, and each such batch has some rows of every time. So every batch was a candidate for every key. The search then gathered and sorted all sought keys anew for each batch, which was 57% of a profile. The guess that point reads were to blame was wrong: they took 2%.

**Fix.** The lists of keys are joined once for each unit, and are in order already. A shard whose searches are mostly in vain reads all its keys into a Bloom filter, which then clears new rows without a search ([the design](../../limits-of-the-resolver.md)). The filters of a node take 1/64 of its memory. Other shards have none. A shard with more rows than its filter can have bytes [does without](unordered-feed-outgrows-its-filter.md).

**Test.** The case, and `keyed::limits::a_feed_in_no_order_does_not_have_its_history_searched_for_each_batch`.
