# scan/erased-key-stays-private

The same cause: scan/erasure-keeps-dictionary-key.

**Showed.** After a table's retention had changed, an erased key stayed in a worker's dictionary. Its name stayed on the disk, and when it came back in two partitions it was counted twice.

**Cause.** An erasure found the slots to refill by the present retention, and missed those that were cut under another.

**Fix.** It refills every slot that can overlap the removed rows under any retention, which is all that begin within a day before them.

**Test.** `erasure::a_dictionary_forgets_under_any_retention` in the node's `queries` suite.

**Cost.** An erasure reads up to one more day of each column that has a dictionary.
