# store/copy-pays-for-earlier-refusals

**Showed.** In a story, by an independent check of [a fix](copy-given-back-only-once.md). A file of the log had been in doubt for twenty minutes, and still took new copies. One of those could not be read for five seconds while it awaited its commit, and was lost.

**Cause.** A file that is not known to be needed goes after 300 refused tries. The count was the file's, so it could be used up before a copy first failed.

**Fix.** The count begins anew whenever a copy fails. So each has at least ten minutes in which to be read again or be named by the ledger.

**Test.** `doubts::a_copy_that_awaits_its_commit_does_not_pay_for_the_earlier_failures_of_its_file`, in the store's suite.

**Cost.** A file whose copies fail one after another stays longer, and an erasure waits for it.

**Attack.** An independent check, by reading alone, found no way to use the count up early. But its end did not show that a copy was needless, if [the ledger was not heard](cut-off-replica-lets-copy-go.md) or [the commit came late](late-commit-of-unreadable-copy.md).
