# connectors/load-stops-at-a-given-up-mark

**Found by** an independent check of the clients.

**Showed.** A partition was given up that had only a file's marks. The table had had a `DELETE` of another row. Every later `load` of the grown file ended with a 409.

**Cause.** A batch without rows has no times, so every removal seemed to have touched it, and its identity stayed taken.

**Fix.** A mark of `load` is saved again, since it has no row to bring back, if its file's first batch is not lost. Otherwise the 409 stays.

**A regression.** At first every mark was freed. An independent check showed that the `load` of `02dc40cf` then sent a wholly given-up file as one batch, with a deleted row. Its case is `upgrades/earlier-load-revives-a-deleted-row`. By the code, that command may still join later batches that were given up.

**Test.** The case, and `a_deletion_bars_no_mark_of_a_surviving_file`.
