# backups/restore-bars-an-emptied-batchs-replacement

**Showed.** After a restore, a batch that a `DELETE` had emptied before a rewriting `ALTER TABLE` could not be replaced or retracted. Two independent checks found it.

**Cause.** The rule wanted moved rows or a note of the move, and a restore keeps no notes.

**Fix.** Since `b0f9ab03` it asks only whether the sender has searched.

**Test.** The case.
