# ledger/rot-never-found

**Showed.** One bit flipped in the same entry of each running voter's log. The cluster stayed `healthy`, and lost its batches at the next restart.

**Cause.** The ledger's files were read only at a start.

**Fix.** Each replica reads them every 20 s, and a second later for each MiB of its index. It writes a damaged log, ballot, checkpoint or list of
tables again from memory. With a damaged table it is not `caught_up`, and fetches the state again if most voters are sound. The reads go through the
system's cache, as the store's do.

**Test.** `rot_is_mended_from_memory_before_a_restart_finds_it`, in the ledger's suite `cluster`.

**Cost.** Those reads: the log, and about 1 MiB of the index a second.
