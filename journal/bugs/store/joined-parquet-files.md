# store/joined-parquet-files

**Showed.** Two Parquet files of one layout, joined as by `cat` and sent as a batch, got a 200. Only the rows of the first were saved. `tallyfold load` did the same.

**Cause.** Only the last footer is read. Its offsets count from the start of its own file, and so led to the pages of the first.

**Fix.** A file is refused if the end of one file and the start of another lie behind its last page. Joined Arrow streams were refused already.

**Test.** `typed_formats::parquet_files_that_were_joined_are_refused` in the ingest crate's `check`, and `load::every_format_is_known_by_its_bytes_and_can_make_a_table` in `end_to_end`.

**Cost.** A file's indexes and footer are searched once. A replay of such a body gets a 400, and so does a file whose statistics have a text with a NUL before `PAR1PAR1`.

**Attack.** An independent check sent files from pyarrow and DuckDB: empty ones, and ones with page indexes, bloom filters or `PAR1PAR1` in their texts. All were saved. All joined ones were refused, also of unequal sizes or with an empty one.
