# ledger/absent-witness-hides-a-confirmed-batch

**Found by** an audit of the tests, which saw that [this bug's case](replaced-witness-is-not-awaited.md) had been loosened. This is that case as it was in release 0.5.

**Showed.** All three voters were put back to when the fourth node had been replaced. That node had returned and seen a batch since, and was away again. The count was 1 of 2 confirmed batches, with no warning.

**Cause.** Voters that restart together excuse a sole absent member which their log shows as replaced.

**Fix.** It is open. The wait was built, by dropping that excuse from `are_enough`, and run on real processes:

| | this case | `ledger/ledger-waits-for-a-replaced-worker` (P44) |
| --- | --- | --- |
| with the excuse | BROKEN | holds |
| with the wait | holds | BROKEN: every request gets a 503 until an operator acts |

The voters' files are the same in both cases, and so is all that they can hear, so no rule on those satisfies both. The second takes one dead worker and one power loss, which the promises cover. The first takes all voters losing synced data together, which they exclude. So the excuse stays.

Two other ways were weighed, and not built.

- **Wait for a limited time.** The wrong answer would only come later.
- **Notice that a folder is a copy**, by the inode and birth time of one of its files, and wait only then. That would pass this case, which copies folders. But it misses a volume's snapshot, `rsync` into the same folder, and a disk that only pretends to sync, which are the usual ways to go back.

**Test.** The case, as an expected failure.
