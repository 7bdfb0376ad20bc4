# ledger/oversized-tick-fails-commits

**Showed.** Large transactions that waited for a frozen leader shared a tick that was too large to send. All its requests failed with a final error,
though some had taken effect.

**Cause.** A tick was bounded by commands and not by bytes, and the last try's error was returned as it was.

**Fix.** A tick takes no further request once it has 4 MiB. A request of over 64 MiB is refused before any try. After a try, every error that is not
the ledger's own answer is a retryable one, so a commit is in doubt and a batch is sent again.

**Test.** `large_commands_share_no_tick_that_is_too_large_to_send`, in the ledger's suite `cluster`.

**Cost.** None.
