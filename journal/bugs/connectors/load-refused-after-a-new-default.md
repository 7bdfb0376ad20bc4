# connectors/load-refused-after-a-new-default

**Showed.** An independent check of the connectors added a column with a default after a load. The grown file was refused as changed.

**Cause.** `load` filled in today's defaults before it sent a saved batch again.

**Fix.** A saved batch is sent with the values of its own day. New rows of CSV and Parquet have only the file's columns, and the cluster fills in the rest.

**Test.** The case, and `load::altered::a_file_and_its_copy_are_known_after_any_alteration` in `end_to_end`.
