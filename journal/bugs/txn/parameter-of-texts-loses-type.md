# txn/parameter-of-texts-loses-type

**Showed.** A `text[]` parameter was a plain text, so `$1 || s` joined two texts, and `s = ANY($1)` was described as `text`. A `bpchar` kept
its padding in comparisons, and a `"char"` or a `name` was not cut. In binary, the `TIME` 24:00 was 00:00, and an array that begins at 0
began at 1.

**Cause.** `parameter.rs` took all kinds of text and their lists for quoted constants, and passed over a time's range and an array's lower
bound.

**Fix.** A list of texts is cast to `TEXT[]` and described so, and 24:00 is kept. A value that its type would cut or unpad is refused, as is
a binary array that does not begin at 1.

**Test.** `postgres::drivers::a_parameter_keeps_the_type_that_its_driver_has_stated` in `end_to_end`. Also
`a_binary_value_is_read_whole_or_refused` in `tallyfold-postgres`.

**Cost.** A driver that begins its binary arrays at 0 must send them as text.

**Attack.** An independent check sent lists of texts that were empty, NULL, escaped and 30,000 long, on the wire and by asyncpg and psycopg. None gave another value than in PostgreSQL 15, and none was newly refused. It found [a bug of `unnest`](../sql/unnest-column-misnamed.md).
