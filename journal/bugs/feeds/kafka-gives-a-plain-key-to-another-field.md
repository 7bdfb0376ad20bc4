# feeds/kafka-gives-a-plain-key-to-another-field

**Found by** an independent check of the consumer's repair.

**Showed.** The tombstone of the key `7` got the version 7, and lost to its row. Under a key of two columns it deleted `(7, 7)`.

**Cause.** A plain key filled the one staged column without a source, even if that was an input of the version, or `@key` had filled another.

**Fix.** It fills only a column or an input of the primary key, and none if anything reads `@key`. It costs nothing.

**Test.** The case, and `a_plain_key_fills_one_part_of_the_primary_key_and_nothing_else` in `kafka/decoder/mapping_tests.rs`.
