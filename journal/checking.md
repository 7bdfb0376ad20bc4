# Reading what clients send

**The problem.** A retry may come in another format and must still be known as the same batch, so four
readers have to agree on every value. And any client that may write can send bytes made to hurt.

## One parser for every value

Arrow's own CSV and JSON readers and casts were the obvious choice. But its CSV reader cannot tell a quoted
empty field from an unquoted one, and its casts cut off where we must round or refuse. So the text formats
only split fields, one set of functions parses them, and a typed column that is not plainly exact (a float
into a decimal) is spelled out and sent through those same functions.

One table of 5,000 rows with all eight types was written by pyarrow, DuckDB, Polars, pandas and
fastparquet, in 33 combinations of format, coding and compression. All 33 gave one digest.

| ns a row, one core | CSV | NDJSON | Arrow | Parquet |
| --- | --- | --- | --- | --- |
| check | 256 | 691 | 24 | 59 |
| with digest, outline and encoding (81 more) | 337 | 772 | 105 | 140 |

These are medians over a batch of 2,000 meter readings, on a busy machine. Two million rows a second of
CSV take 0.7 of a core.

A nullable column that is left out is NULL in every format, as in PostgreSQL's `COPY`: a producer that has
no voltage to report should not have to say so. A misspelt name is still caught, as an unknown column.

## Hostile Arrow and Parquet

Of 2.4 million mutated bodies, 33,000 made a library panic. A panic can be caught. What cannot is a failed
allocation, and both libraries allocate whatever a header claims. So the claims are walked, and paid for from
a budget, before a library sees them.

**The first walk of Parquet's footer passed all those mutations and was still wrong.** It followed the types
that the bytes give, while the library reads the fields it knows by their ids. A file of 32 bytes that marks
its list of row groups as a double got past the walk, and the process died asking for 206 GB. Random
mutation does not find that; reading the library did. Now the walk knows the type of every field that the
library will read, and the library is given a footer rewritten to hold only those.

An Arrow stream must have its end marker, which the format makes optional: without it, a body cut between two
record batches would pass for a whole one. CSV and NDJSON have no such mark. Cut exactly at the end of a row,
or in a CSV row's last field, they can be caught only by the length that HTTP gives.
