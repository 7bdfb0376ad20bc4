# tools/dead-letters-in-a-schema

**Showed.** `--dead-letter-table site.bad` stopped the consumer, in a run of the older cases. No release had this.

**Cause.** The consumer wrote the whole name in one pair of quotes, which [no longer names a schema](../writes/dotted-name-joins-a-schema.md).

**Fix.** It uses `full_name`, like the other commands.

**Test.** The case tools/kafka-into-a-keyed-table, and the Kafka suite.

**Cost.** None.
