# safety/futures-copied-on-the-stack

**Showed.** The unit tests of the PostgreSQL port died of a stack overflow. A session took over 3 MB of stack before it ran a statement, and a test's thread has 2 MiB. It showed only without optimization, and not in a node, whose threads have more.

**Cause.** Other fixes had grown the future of a request to 73 KB. Each of the six futures around it held it by value, and kept several copies in its frame. A node's background tasks were wrapped in the same way, which took 1 MB.

**Fix.** The future of a request is boxed, and so is each background task.

**Test.** `a_panic_ends_the_statement_and_not_the_session`, in `postgres/src/connection.rs`.

**Cost.** One allocation for each request and each task.
