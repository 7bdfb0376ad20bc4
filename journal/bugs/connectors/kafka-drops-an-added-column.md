# connectors/kafka-drops-an-added-column

**Showed.** An independent check of the connectors added a column under a consumer with `--ignore-extra-fields`. Later records had that field, and were saved with NULL.

**Cause.** The consumer read the table again only after a refusal, and a table's version counted only renames.

**Fix.** Each batch names how many columns its records were read for, so the cluster refuses it once there are more. The consumer then reads the table and the records anew.

**Test.** The case, and `a_running_consumer_follows_new_columns_and_defaults` in the Kafka suite.
