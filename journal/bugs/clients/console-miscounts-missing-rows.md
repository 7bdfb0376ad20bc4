# clients/console-miscounts-missing-rows

**Showed.** An independent check of the clients got a script's error for a partial answer over a keyed table.

**Cause.** The console expected `rows`, where such a gap has `rows_at_most`.

**Fix.** It takes either.

**Test.** The case, and "nothing is claimed that the gateway has not said" in the console's suite.
