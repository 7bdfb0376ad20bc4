# store/unopenable-segment-counts

**Showed.** A segment's file could no longer be opened, as after damage to its inode. Its replica counted as whole for good, and the cluster as `healthy`, with one copy too few.

**Cause.** An error in opening a file may be the process's own, such as a lack of descriptors, so the scrubber passed over it, in every round.

**Fix.** The scrubber sets such a segment aside. Its batches are then fetched again, and the file is put back if it opens first. It is deleted only once all of them are held.

**Test.** `doubts::a_segment_that_cannot_be_opened_is_lacking_until_it_can`, in the store's suite.

**Cost.** A node that runs out of descriptors may set sound segments aside for a few seconds.
