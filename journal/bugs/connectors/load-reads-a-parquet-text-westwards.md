# connectors/load-reads-a-parquet-text-westwards

**Showed.** An independent check of clients loaded a Parquet file whose text column had `10:00 UTC+02:00`. It was saved as 12:00Z, even under `--utc-plus east` (D44).

**Cause.** `load` respells only CSV and JSON. It refused the other flags of spelling for Parquet, and ignored this one.

**Fix.** It is refused too. Without the flag, a Parquet file's text is read like that of any batch, which is PostgreSQL's way.

**Test.** The case, and the end-to-end test of Parquet files.
