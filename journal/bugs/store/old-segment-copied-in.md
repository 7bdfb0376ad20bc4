# store/old-segment-copied-in

**Showed.** Found by reading, and shown by the test: a segment from before an erasure, copied over its successor while the node ran, was scanned with its removed rows.

**Cause.** A segment's file is opened for each use, and was taken for the right one if it had as many batches.

**Fix.** Its whole outline must be the one that the account has. Any other file is set aside, and comes back only if the mark vouches for it.

**Test.** `erasure::an_old_segment_that_is_copied_into_a_running_store_does_not_count`, in the store's suite.

**Cost.** Each opening of a segment hashes its outline.
