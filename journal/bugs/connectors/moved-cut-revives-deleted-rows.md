# connectors/moved-cut-revives-deleted-rows

**Found by** an independent check of [the fix for given-up marks](load-stops-at-a-given-up-mark.md), whose 409 had hidden it.

**Showed.** A day was deleted from a keyed table, a column was added, and all was given up. `load` then brought 2,000 deleted rows back.

**Cause.** The wider table moved the cut. The record of a part spans only that part, so the ledger judged by the rows that were sent. Those were the batch's untouched head, and the tail followed under a free identity.

**Fix.** The sent rows stand for the lost batch only if they have its digest.

**Test.** The case, and `the_head_of_a_lost_batch_does_not_pass_its_deletion`.
