# backups/fast-clock-ends-a-hold

**Showed.** A backup whose clock was two days ahead deleted a hold that was a second old, and a purged table's last copy with it. An independent check of operations found it.

**Cause.** The age of a hold was the difference between two machines' clocks.

**Fix.** It is counted up to the time of the manifest that has just been written to the same place.

**Test.** The case, and `a_hold_is_aged_by_the_clock_of_the_destination`.
