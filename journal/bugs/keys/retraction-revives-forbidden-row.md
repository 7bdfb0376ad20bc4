# keys/retraction-revives-forbidden-row

**Showed.** In an independent check of keys, a bad row was corrected, `NOT NULL` and a `CHECK` were added, and the correction was retracted. The bad row counted again.

**Cause.** A new constraint was tried only on the rows that count.

**Fix.** From version 11 it is tried on a keyed table's superseded rows too. If one breaks it, the `ALTER` still succeeds, and the batches so far can no longer be retracted or replaced, as after a rewrite.
To delete those rows instead would have a retraction take their keys away without a word.

**Test.** The case, and `corrections::no_retraction_revives_a_forbidden_row` in the node's `queries`.

**Cost.** A second scan for each new constraint. The bar is for all the table's earlier batches.

**Left.** A constraint from before version 11 bars nothing until a check is validated again, or `NOT NULL` is dropped and set. To bar every such table at the upgrade would refuse sound retractions.
