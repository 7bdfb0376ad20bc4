# operator/replay-under-a-reserved-name-is-refused

**Found by** an independent check of upgrades, as one half of `reserved-name-of-an-earlier-producer`.

**Showed.** A client had saved a batch in 0.5 under a name like a statement's. After the upgrade its replay got a 400.

**Cause.** The name was refused before any look for the identity.

**Fix.** Such a batch is tried as a replay only, like one that no longer fits its table's names. A refusal of the name now takes a look-up.

The other half stays open: that batch still passes for a statement's, so its rows go with the batch that its name points to once they have been updated. An entry keeps nothing but the name that says who made it, and a restore gives entries new writers.

**Test.** The case.
