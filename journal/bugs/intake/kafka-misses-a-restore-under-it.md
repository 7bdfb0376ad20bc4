# intake/kafka-misses-a-restore-under-it

**Showed.** An independent check of the ways in restored a table under an idle consumer, which ran on with no lag while the table lacked half its records.

**Cause.** Only a refused batch showed that an offset had gone back.

**Fix.** The consumer reads the table's offsets every three seconds, and stops if one has. It does not go on by itself, since a restore may not have ended.

**Test.** The case, and `an_idle_consumer_notices_that_its_table_is_another` in the Kafka suite.
