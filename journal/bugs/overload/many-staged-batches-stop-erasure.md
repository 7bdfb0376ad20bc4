# overload/many-staged-batches-stop-erasure

**Found by.** An independent check of overload.

**Showed.** Idle transactions with over 4,096 staged batches at one gateway kept every erasure waiting.

**Cause.** The fence spares only so many batches, and stays below the next, so later garbage was never fenced.

**Fix.** Once an erasure has waited for a sixth of `erase_within_ms`, the batches beyond that number are given up, and their transactions get 40001.

**Test.** `garbage::staged_batches_that_are_too_many_to_spare_give_way_to_an_erasure` in the stories of `tallyfold-ingest`.

**Cost.** None.
