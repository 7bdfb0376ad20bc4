# keys/page-of-marks-passes-for-damaged

**Showed.** Once, amid an erasure on a starved machine, a replica logged "the list of superseded rows is damaged" and [worked it out again](../../checks/record-since-08483440.md). No answer was wrong. The evidence was not kept.

**Cause.** This race was found by reading, and is not proven to be the one that showed. A read that could not load a page took it for damaged if the list still named the same hash.
But a page is named by its contents. New marks replace it, a checkpoint deletes its file, and an erasure of just those marks writes the former page again. A read that is descheduled across that finds no file, and then the same hash.
A later run showed a second cause: a shard that its node was released from is deleted under a running fold.

**Fix.** A failed load is damage only if the shard is still held, and no checkpoint has deleted files since the read began. The warning now has the page and the error, so that a further case can be told apart.

**Test.** None reproduces it, since a simulated read cannot be interrupted. `a_list_with_any_file_damaged_or_missing_is_worked_out_again` shows that true damage is still found.
