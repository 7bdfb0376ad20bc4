# ledger/half-deleted-conversion-taken-for-damage

**Showed.** By reading, and then by a test: a conversion of a ledger of 0.1 was interrupted, and at the next try the disk deleted only part of its new index. That try ended with "corrupt",
which makes a replica go on as if it had no checkpoint, though the old one is sound.

**Cause.** The failed deletion was ignored, and what was left was opened.

**Fix.** It is a failure of the disk like any other: the conversion is tried again, and the old index stays unless other voters have all of it.

**Test.** `storage::replica::tests::no_conversion_begins_on_what_is_left_of_an_earlier_one`, in the ledger crate.

**Cost.** None on a sound disk.

**Attack.** An independent check found no fault by reading. A first try has nothing to delete, which is no error, and a failed deletion is never taken for damage.
