# safety/tokenizing-ignores-timeout

**Showed.** Two sessions sent `EXECUTE` 1,500 times for a `SET` of 1 MB, and froze the node.

**Cause.** A message was judged by its own length, and nothing between its statements yielded or looked at the client.

**Fix.** Any text with `EXECUTE` is read aside from the sockets. Between statements a session yields, and stops for a cancel or a hang-up. A heavy message is followed by a flush, which shows a client that has gone.

**Test.** `postgres::limits::statements_that_never_wait_stop_for_a_cancel` in `end_to_end`.

**Cost.** `EXECUTE` as SQL takes a change of threads.
