# clients/console-hides-given-up-rows

**Showed.** An independent check of the clients gave up three of four rows, and the console called their sum complete.

**Cause.** It never read `given_up`.

**Fix.** It says above the rows how many are lost, or that nobody knows.

**Test.** The case, and "nothing is claimed that the gateway has not said" in the console's suite.
