# safety/waiting-statements-pile-up

**Showed.** About 1,200 statements of 1 MB waited for a sandbox, and took a gateway past its memory.

**Cause.** A long text was in no budget between its arrival and its place.

**Fix.** Long texts count against 32 MiB from when `Front` is given them, and get a 429 beyond that. Each connection that had been refused still kept 128 KiB of buffers, so only 512 that have carried a large body may stay open.

**Test.** `long_statements_that_wait_are_bounded_by_their_bytes` in `queries`, and `postgres::limits::only_so_many_connections_keep_the_buffers_of_a_large_body` in `end_to_end`.

**Cost.** Beyond those 512, a client connects anew for each large request.
