# resolver/restart-doubles-a-repeated-date-key

**Found by** an independent check of the resolver.

**Showed.** A table was keyed by meter and `DATE`, and had a timestamp beside them. A backfill had one day twice. After a restart, 362,000 rows counted for 360,000 keys.

**Cause.** The block was cut into tiles by the timestamp, so the two rows of a key lay in two tiles. The resolver examines its suspects whenever enough have gathered. Those that are examined together are compared with each other, so the index hid a batch's own suspects from them. It also hid those that had been examined before.

**Fix.** The index hides only the suspects that have yet to be examined, so nothing depends on how a batch is cut. Blocks are written as before. It costs one comparison for each entry that a lookup finds.

**Test.** The case, and `keyed::marks::a_key_that_one_batch_has_in_two_tiles_counts_once`.
