# clients/console-calls-a-write-cancelled

**Showed.** An independent check of the clients pressed Cancel during an `INSERT`. The console said "cancelled", and the row was saved.

**Cause.** The console took the end of its request for the statement's outcome.

**Fix.** Without an error from the gateway, it says that a write may or may not take effect.

**Test.** The case, and "nothing is claimed that the gateway has not said" in the console's suite.
