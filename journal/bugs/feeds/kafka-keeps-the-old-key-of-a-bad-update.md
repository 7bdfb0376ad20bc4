# feeds/kafka-keeps-the-old-key-of-a-bad-update

**Found by** an independent check of the consumer's repair.

**Showed.** With `--whole-before`, an update of the key whose `after` was bad became a dead letter, and the old key counted for good.

**Cause.** The failure to read `after` was an ordinary refusal, though the record also held a deletion.

**Fix.** The keys of `before` and `after` are then read alone, and the consumer stops unless they are equal. Only a bad update pays for that.

**Test.** The case, and `a_bad_update_is_put_aside_only_if_it_keeps_its_key` in `kafka/decoder/mapping_tests.rs`.
