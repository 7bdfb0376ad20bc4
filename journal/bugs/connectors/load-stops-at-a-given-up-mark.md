# connectors/load-stops-at-a-given-up-mark

**Found by** an independent check of the clients.

**Showed.** A partition was given up that had only a file's marks. The table had had a `DELETE` of another row. Every later `load` of the grown file ended with a 409.

**Cause.** A batch without rows has no times, so every removal seemed to have touched it, and its identity stayed taken.

**Fix.** A mark of `load` is saved again, since it has no row to bring back.

**Test.** The case, and `a_deletion_bars_no_mark_of_load`.
