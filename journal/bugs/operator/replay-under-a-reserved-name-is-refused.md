# operator/replay-under-a-reserved-name-is-refused

**Found by** an independent check of upgrades, as one half of `reserved-name-of-an-earlier-producer`.

**Showed.** A client had saved a batch in 0.5 under a name like a statement's. After the upgrade its replay got a 400.

**Cause.** The name was refused before any look for the identity.

**Fix.** Such a batch is tried as a replay only, like one that no longer fits its table's names. A refusal of the name now takes a look-up.

[The other half](../upgrades/reserved-name-of-an-earlier-producer.md) is that such a batch passed for a statement's once its rows were updated.

**Test.** The case.
