# tools/load-damaged-parquet

**Showed.** With one flipped bit in a page's header, `load` saved 900 of a Parquet file's 1,000 rows and exited with 0. With one in a later page it printed a panic, then "65,536 rows added" of 70,100, and exited with 0.
A footer whose total was 0 gave "no rows".

**Cause.** A gateway holds a file's rows against its row groups and catches the library's panics. `load` reads the file itself, and did neither. Its reader has a thread of its own, whose death looked like the end of the file.

**Fix.** A Parquet file is read through once first, as a gzipped one is, and refused unless it has all the rows that its footer states. A reader's panic is an error, whatever the format.

**Test.** `load::parquet::tests::a_file_that_has_lost_rows_is_refused_before_any_is_read` and `load::cutter::tests::a_reader_that_panics_has_not_come_to_the_end`.

**Cost.** A Parquet file is decoded twice. A flipped bit within a value still goes unnoticed, unless the file has checksums.

**Attack.** An independent check loaded sound files from pyarrow and DuckDB: empty, with an empty row group, with `INT96`, of 200,000 rows, through a pipe, gzipped, and as standard input. Each gave all its rows.
