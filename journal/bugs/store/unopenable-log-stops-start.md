# store/unopenable-log-stops-start

**Showed.** A worker did not start while one file of its write log could not be opened.

**Cause.** `Log::recover` passed up an error in opening a file, though it bore errors in reading one.

**Fix.** The file is set aside by its path, and the review tries it every few seconds. Its batches are lacking meanwhile, and are fetched. Once it opens, it is treated as one that could not be read.

- The name of [a segment](unopenable-segment-stops-start.md) says which snapshots it has, so it is known when it may go. That of a log file says nothing, so it is never deleted unopened. An operator may remove it.
- The store refuses to list its copies for the search for lost batches, which then fails as if the worker were away. That holds for a store under `set-aside` too.
- No erasure is done while any file is set aside.
- A relative: a copy that a file gave late, when a read worked again, could have removed rows and belong to no entry. An erasure that had ended meanwhile had not waited for it. The file now stays set aside until each such copy is committed or fenced.

**Test.** `doubts::a_log_file_that_cannot_be_opened_keeps_no_store_from_starting`, `doubts::a_log_file_that_never_opens_stays_until_an_operator_removes_it` and `erasure::no_erasure_is_done_until_an_unopened_log_file_has_been_read_and_its_copies_are_gone`, in the store's suite, and the case `store/unopenable-log-stops-start`.

**Attack.** An independent check shut every log file of one node, and of all three, and then truncated, retracted, dropped, retried and saved. Queries and giving up were refused, and no erasure was done.
Once the files opened, the answers were right, also after a restart, and no folder had a removed value. It found [one new bug](bad-sector-keeps-log-for-ever.md).

**Cost.** A file that never opens holds up its table's erasures, and any giving up in its shard, until an operator removes it.
