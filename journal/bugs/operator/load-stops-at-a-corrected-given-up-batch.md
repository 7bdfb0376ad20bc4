# operator/load-stops-at-a-corrected-given-up-batch

**Found by** an independent check of the clients.

**Showed.** A growing file's batch was given up, and one of its keys was corrected afterwards. Every later `load` stopped at the 409 for that batch, blamed another load, and never added the file's new rows.

**Cause.** `load` took every conflict of an unlisted batch for a rival's, and it fills gaps before it sends new rows.

**Fix.** It notes the conflict of a given-up batch, loads the rest, and exits with 1, the lines and the ledger's reason. Each later run does so too, since the table still lacks those rows. Given-up batches are now sent one at a time.

**Tried and mended.** The first fix went on after any such conflict, and `connectors/moved-cut-revives-deleted-rows` broke: a new column had moved the cut, so the batch's tail followed under a free identity. Now `load` goes on only if another batch is known to begin there, or if that is the last marked end within a batch's reach. Otherwise it stops as before, with the right reason.

**Test.** The case, and that one.
