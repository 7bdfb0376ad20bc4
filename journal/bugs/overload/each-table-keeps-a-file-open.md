# overload/each-table-keeps-a-file-open

**Found by** an independent check of overload.

**Showed.** With 1,024 descriptors and 1,100 tables, gateways reset every connection.

**Cause.** Each shard kept its log files open for good.

**Fix.** Logs share an eighth of the limit. The file that was opened longest ago is synced and closed, and opened again when it is needed. A failure of that sync is kept for the next. The segments that lookups keep open share another eighth.

**Test.** `more_shards_than_descriptors_are_written_and_read_after_a_power_loss`.

**Cost.** Beyond that share, an `open` and perhaps an fsync for each use.
