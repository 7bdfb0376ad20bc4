# history/lost-removed-batches-bar-a-look-back

**Showed.** Every copy of some retracted batches was destroyed, and the cluster gave them up by itself. `as_of` a snapshot between their retraction and that give-up was then a 410, which said that the table had held them. An independent check met it in seed 819159. `febcaf38` does the same.

**Cause.** Workers take lost batches out of every snapshot, while the ledger took them only out of those after the loss. Their counts could not agree, so every earlier snapshot was refused.

**Fix.** The ledger takes a loss off any snapshot that had all its batches. Such a look back is refused only within the loss's times, and not at all if the batches had been removed by then. A snapshot that had only some of them is still refused whole.

**Test.** `tests/promises/cases/history/lost-removed-batches-bar-a-look-back.py`.
