# safety/waiting-statements-pile-up

**Showed.** About 1,200 statements of 1 MB waited for a sandbox, and took a gateway past its memory.

**Cause.** A long text was in no budget between its arrival and its place.

**Fix.** Long texts count against 32 MiB from when `Front` is given them, and get a 429 beyond that.

**Test.** `long_statements_that_wait_are_bounded_by_their_bytes` in `queries`.

**Cost.** None.
