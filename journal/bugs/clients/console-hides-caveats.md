# clients/console-hides-caveats

**Showed.** An independent check of the clients picked rows by an estimate, and the console called the answer exact.

**Cause.** It never read `caveats`.

**Fix.** It shows them above the rows.

**Test.** The case, and "nothing is claimed that the gateway has not said" in the console's suite.
