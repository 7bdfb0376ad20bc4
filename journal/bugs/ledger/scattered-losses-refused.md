# ledger/scattered-losses-refused

**Showed.** It was noted by reading, and then shown in a test. With over 50,000 batches of a partition lost among others that were not, both `lost` and `give-up` gave a 413, and the partition stayed out of reach for good.

**Cause.** Such batches are recorded one by one, in one command, and the search refused to record more.

**Fix.** The search ends there, and says `may_be_more`. The operator gives those up, and lists the rest.

**Test.** `sealing::very_many_scattered_batches_are_given_up_in_parts`, in the ledger's suite `cluster`. There is no case, since so many saves take minutes.

**Cost.** Each part adds about 1 MB to the catalog for as long as the table exists.
