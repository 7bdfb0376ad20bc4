# saving/slow-resolver-stops-disks

**Showed.** With one site lost and the name servers silent about it, the other gateways stopped saving.

**Cause.** Each dial began eight lookups, which cannot be cancelled, on the threads that disks and scans need.

**Fix.** A name has one lookup at a time, on a thread of its own. If that is slow or fails, the last addresses are dialled.

**Test.** `a_lookup_that_hangs_takes_one_thread_and_the_last_address_serves_meanwhile` in the net crate.

**Cost.** None.
