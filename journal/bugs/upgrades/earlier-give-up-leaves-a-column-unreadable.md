# upgrades/earlier-give-up-leaves-a-column-unreadable

**Found by** an independent check of [the fix for revived rows](../promises/give-up-revives-a-row-that-no-fill-takes.md), of which it is the rest. It is open.

broken promise · several faults · P49, P65

**Showed.** A give-up under 0.6, or before `finalize`, revived a row that a later type does not take. Queries of that column still fail after `finalize`.

**Cause.** Only a give-up under version 13 notes which fills are unproven. Likewise only such a give-up keeps the manifests that tell the order of sealed batches, and that cannot be made up for.

**Proposed fix.** Note the fills for each earlier loss when version 13 becomes active. It was not tried.

**Test.** The case, which needs `EARLIER`, and is expected to fail.
