# store/arrow-big-endian

**Showed.** The numbers of a big-endian Arrow stream were saved with their bytes reversed.

**Cause.** Nothing read the schema's `endianness`.

**Fix.** Such a stream gets a 400.

**Test.** `typed_formats::a_big_endian_stream_is_refused` in the ingest crate's `check`.

**Cost.** None.
