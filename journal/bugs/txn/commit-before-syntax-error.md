# txn/commit-before-syntax-error

**Showed.** `BEGIN; INSERT …; COMMIT; selec 1` in one message saved its row and then failed. PostgreSQL runs nothing of it, so a client that corrects the message and sends it again had the row twice.

**Cause.** Each statement was parsed when its turn came.

**Fix.** All statements after the first are parsed before any runs: by the session if it runs them itself, and otherwise in a sandbox. Names are still looked up in turn, as in PostgreSQL.

**Test.** `postgres::transactions::a_message_with_a_syntax_error_anywhere_runs_nothing`, end to end. One line of `a_table_outlives_a_drop_that_is_not_committed` demanded the old answer. It now fails by an unknown name, and the new test has its former text.

**Cost.** Those statements are parsed twice, with one more call to a sandbox each. A message with one statement costs nothing more.
