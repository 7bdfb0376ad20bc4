# safety/parquet-dictionary-claim

**Showed.** A Parquet file of 6 MB that claimed 60,000,000 timestamps in a dictionary took a node past its memory.

**Cause.** A claim was charged one byte for each value, and the library makes room for up to twelve.

**Fix.** A dictionary page that is too short for its count is refused before the library sees it. The lengths of a delta-coded page must fit the budget too.

**Test.** `hostile::a_parquet_dictionary_cannot_claim_more_values_than_its_page_holds` in the ingest crate's `check`.

**Cost.** None.
