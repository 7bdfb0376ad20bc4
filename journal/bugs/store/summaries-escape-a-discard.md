# store/summaries-escape-a-discard

**Showed.** By reading, and then by a test: two threads discarded a shard's summaries at once, and new ones were begun between the end of one and the end of the other. No later discard reached those, so they could have kept a batch that was then refuted. Found by an independent check.

**Cause.** A discard ended by putting in a new token, and dropped the one that was there without cancelling it.

**Fix.** It cancels the token that it replaces.

**Test.** `folder::tests::summaries_that_begin_between_the_ends_of_two_discards_can_be_discarded`, in the store crate.

**Cost.** Such summaries are begun once more.
