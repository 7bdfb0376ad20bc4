# txn/copy-differs-from-insert

**Showed.** `COPY` refused `2026-01-01 10:00`, rounded half a microsecond up, and took a zero byte in a text.

**Cause.** Its values went to the parsers of batches.

**Fix.** A timestamp is first read as SQL reads it, and a zero byte in a text is refused.

**Test.** `postgres::sessions::copy_reads_values_as_insert_does` in `end_to_end`.

**Cost.** A timestamp in a `COPY` of text is parsed twice.
