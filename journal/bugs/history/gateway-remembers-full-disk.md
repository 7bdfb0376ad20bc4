# history/gateway-remembers-full-disk

**Showed.** A gateway whose disk had been full for a moment went on answering "No space left on device".

**Cause.** A sandbox kept the failure of its session's start for good.

**Fix.** Only a session that can spill is kept. Until there is one, each query gets one that cannot.

**Test.** `planner::tests::a_disk_that_was_full_is_not_remembered` in `tallyfold-sql`.

**Cost.** None.
