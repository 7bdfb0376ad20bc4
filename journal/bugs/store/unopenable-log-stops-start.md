# store/unopenable-log-stops-start

**Open.** The treatment of [a segment](unopenable-segment-stops-start.md) was considered, and does not carry over. A segment's name says which snapshots it has, so it is known when it may go. A log file's name says nothing, and the review, the rewriting of the log and erasures all reach it through its open handle.
To start without that handle could leave erased rows on the disk, or give up a batch whose only copy is in the file. No fix was built.

**Showed.** A worker does not start while one file of its write log cannot be opened. The error names the file.

**Cause.** `Log::recover` passes up an error in opening a file, though it bears errors in reading one.

**Fix.** None yet. Nothing is deleted, and the node starts once the file can be opened.

**Test.** `doubts::a_log_file_that_cannot_be_opened_keeps_no_store_from_starting`, in the store's suite, which is expected to fail.

**Cost.** None.
