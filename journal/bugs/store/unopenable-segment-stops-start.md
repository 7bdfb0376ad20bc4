# store/unopenable-segment-stops-start

**Showed.** An independent check of [store/unopenable-segment-counts](unopenable-segment-counts.md) restarted the node. It stopped at every start, with an error that named no file.

**Cause.** At the start a segment that could not be read was set aside, but an error in opening one was passed up.

**Fix.** Such a segment is set aside too. It is put back if it opens, and deleted only once all its batches are held again.
A file of the log that cannot be opened was [mended later](unopenable-log-stops-start.md).

**Test.** `doubts::a_segment_that_cannot_be_opened_keeps_no_store_from_starting`, in the store's suite.

**Cost.** None.
