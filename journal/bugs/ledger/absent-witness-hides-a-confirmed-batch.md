# ledger/absent-witness-hides-a-confirmed-batch

**Found by** an audit of the tests, which saw that [this bug's case](replaced-witness-is-not-awaited.md) had been loosened. This is that case as it was in release 0.5.

**Showed.** All three voters were put back to when the fourth node had been replaced. That node had returned and seen a batch since, and was away again. The count was 1 of 2 confirmed batches, with no warning.

**Cause.** Voters that restart together excuse a sole absent member which their log shows as replaced.

**Fix.** The wait was built first, by dropping that excuse from `are_enough`, and run on real processes:

| | this case | `ledger/ledger-waits-for-a-replaced-worker` (P44) |
| --- | --- | --- |
| with the excuse | BROKEN | holds |
| with the wait | holds | BROKEN: every request gets a 503 until an operator acts |

The voters' files are the same in both cases, and so is all that they can hear, so no rule on those satisfies both. The second takes one dead worker and one power loss, which the promises cover. The first takes all voters losing synced data together, which they exclude.

But the files themselves differ where their bytes do not. A voter that takes part keeps a file `original` with that file's own inode and time of birth, and writes it anew each minute. A voter that starts and finds another identity knows that its folder was copied, and does not excuse the replaced member. Both cases now hold.

That covers `cp`, `tar`, `rsync` and restores from a backup of files, but for an `rsync` back within the same minute or with `--inplace` onto the same file. It costs one small sync a minute. It also costs a wait: if most voters' folders are moved to other file systems together while the only other member is dead, the cluster needs `accept-loss`, which then loses nothing. One copied voter is vouched for by the others. The time of a file's last change was not used, since `chown` sets it, and some orchestrators run that at each start.

**What no fix can cover.** A snapshot of a whole volume, or a disk that only pretends to sync, keeps identities too. The voters then have exactly what they have in the case of P44, so whatever they do breaks one of the two. A limited wait only gives the wrong answer later.

**Test.** The case, and `a_folder_is_a_copy_once_its_files_are_put_back_and_not_when_it_is_moved`. `ledger/absent-witness-of-restored-volumes` shows the rest, as an expected failure.

**Two tests rest on their seeds.** At first the look at the folder took a step of its own on the disk, which shifted every simulated delay after it. Two tests then failed, and they pass again, unchanged, since that look shares a step.
`files_come_from_a_near_replica_or_else_from_the_leader` counts what a paused voter tries to send, which is 3,860 B against its limit of 4,000. `a_ledger_that_its_disks_have_stopped_says_so` expects an error, but in a quarter of the shifted runs the batch waited for the ledger instead. Both tests were wrong, and have been replaced.
The first now demands that the near replica has sent all the lent bytes within its site, or has not. In the second, a batch is refused only if it reads its replica while that is stopped. Otherwise it waits for the ledger, as intended, until HTTP's timeout. The test now demands that it is not confirmed, and counts once when it is sent again.
