# query/broken-stream-looks-whole

**Showed.** What had arrived of a CSV or Arrow answer that failed was read without an error.

**Cause.** The connection broke just after a whole row or message.

**Fix.** The last byte of each piece is sent with the next, so a stream that stops, also because its gateway dies, ends within a message or a line. Text that fails ends with a quote that is never closed, and the error. A reader of CSV that takes a last line without its newline cannot tell a gateway's death from the bytes alone.

**Test.** `postgres::csv_or_arrow_that_breaks_off_has_no_end` and `what_has_arrived_of_a_broken_arrow_stream_is_no_stream` in `end_to_end`.

**Cost.** A streamed Arrow batch is complete only once the next has begun.
