# replicas/forgotten-owners-outlast-a-longer-log

**Found by** reading, while the wait for the feed was replaced, and then shown on processes of `bb7305f1`.

**Showed.** A worker froze as a gateway's answer about keys reached it, and all voters went back to older disks. When it woke, it saved a row in a partition that did not own the key, so two versions of a reading could count.

**Cause.** There were two. After a claim the worker waited for its feed to reach a snapshot, which the new history reaches too. And a list of ceded keys had no guard at all, so the worker vouched for cessions that it had never heard of.

**Fix.** Both answers [name a position in the log](../../look-ups-of-owners.md), with its timeline. It takes version 12.

**Test.** The case, which has a race, `a_forgotten_claim_is_refused_although_the_log_is_as_long_again` and `a_forgotten_cession_hides_no_other_that_has_taken_its_place`. Both stories fail with the messages of version 11.
