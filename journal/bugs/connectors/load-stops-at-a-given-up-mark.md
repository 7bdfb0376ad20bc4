# connectors/load-stops-at-a-given-up-mark

**Found by** an independent check of the clients.

**Showed.** A partition was given up that had only a file's marks. The table had had a `DELETE` of another row. Every later `load` of the grown file ended with a 409.

**Cause.** A batch without rows has no times, so every removal seemed to have touched it, and its identity stayed taken.

**Fix.** `load` knows the given-up identities, and goes on if that of a mark stays taken, be it a cut's, an open line's or the file's claim.

**Tried and undone.** At first the ledger freed every mark. An independent check showed that the `load` of `02dc40cf` then sent a wholly given-up file as one batch, with a deleted row (`upgrades/earlier-load-revives-a-deleted-row`).
Next it freed them only while the file's first batch counted. That command then still joined the later batches, and a file whose first batch had expired stayed stopped. So the ledger refuses as it did.

**Test.** The case, `load-stops-at-a-mark-of-an-expired-beginning`, `a_given_up_mark_stops_no_file_after_another_rows_deletion` and `given_up_marks_stop_an_earlier_load_after_a_deletion`. `connectors/load-stops-at-a-given-up-claim` is about the claim.
