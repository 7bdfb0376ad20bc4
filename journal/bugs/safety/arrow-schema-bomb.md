# safety/arrow-schema-bomb

**Showed.** An Arrow body of 1 MiB took a node past its memory, by a schema that listed one long name 1,900 times.

**Cause.** The parts of a flatbuffer may share their bytes, and the schema was not paid for.

**Fix.** Each header is verified to stand for at most eight times its size, and a schema is paid for before it is converted. It is matched to the table before any rows are decoded.

**Test.** `hostile::an_arrow_schema_cannot_repeat_a_long_name_for_nothing` in the ingest crate's `check`.

**Cost.** `flatbuffers`, which Arrow brings anyway, is named as a dependency.
