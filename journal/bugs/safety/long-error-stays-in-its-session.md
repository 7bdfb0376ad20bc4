# safety/long-error-stays-in-its-session

**Showed.** 72 idle sessions that had each asked `SELECT repeat('x', 10000000)::int` took a gateway of 1 GiB to 1,051 MiB, and each further one added 10 MB. No right is needed.

**Cause.** The error quotes the whole value. It was in no budget, and the session's buffer kept its size once it had been sent.

**Fix.** A message on the PostgreSQL port keeps 8 KiB of each end. A buffer that has grown is given up once it is flushed.

**Test.** `report::tests::a_long_value_is_not_quoted_whole` and `link::tests::the_room_for_a_long_message_is_not_kept`.

**Cost.** None.

**Attack.** An independent check did not break it. Errors that quote 100 KB kept their codes, and their sessions went on.
