# history/lost-removed-batches-bar-a-look-back

**Open.** It breaks P20, by a refusal and not by a wrong answer. `febcaf38` does the same.

**Showed.** Every copy of some retracted batches was destroyed, and the cluster gave them up by itself. `as_of` a snapshot between their retraction and that give-up was then a 410, which said that the table had held them at that snapshot. An independent check met it in seed 819159.

**Cause.** By reading: `check_retained` refuses a snapshot if a batch that was saved by then is lost. It does not ask whether that batch still counted.

**Test.** `tests/promises/cases/history/lost-removed-batches-bar-a-look-back.py`.

**Not tried.** Keep with each loss the first snapshot at which none of its batches counted.
