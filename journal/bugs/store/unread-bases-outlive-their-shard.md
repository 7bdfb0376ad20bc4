# store/unread-bases-outlive-their-shard

**Showed.** In an independent check of [bases-outlive-their-shard](bases-outlive-their-shard.md), the values of a table that had gone stayed in a draft of a worker's file of bases. They also stayed in the file itself, if that could not be read at the worker's start.

**Cause.** The file was written anew only if it was torn, or if the worker knew of something to forget. It never reads a draft, and took a file that it could not read for an empty one.

**Fix.** A worker that finds a draft at its start, or cannot read the file, writes it anew, and calls no erasure done until then.

**Test.** `deltas::a_draft_of_bases_that_a_crash_has_left_does_not_stay` and `bases_that_could_not_be_read_at_the_start_do_not_stay`, in the ingest crate's `stories`.

**Cost.** One more write after such a start. Bases that could not be read are given up, which costs a whole copy for each producer.
