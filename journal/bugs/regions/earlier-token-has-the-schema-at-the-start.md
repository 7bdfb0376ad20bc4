# regions/earlier-token-has-the-schema-at-the-start

**Found by** an independent check of the late fixes.

**Showed.** After an upgrade straight from 0.5, the first requests of a token for `'raw.*'` read and wrote that whole schema.

**Cause.** Such names are dropped by the entry that activates version 13, and a gateway admits requests just before it.

**Fix.** A token that is looked up in a ledger from before version 12 loses those names there and then. Workers get their verdicts from the same code.

**Test.** `upgrades/earlier-token-has-the-schema-at-the-start`.
