# replicas/power-loss-takes-a-copys-entry

**Found by** `a_replaced_holder_gives_back_its_part_of_an_outlined_epoch`, in one run of five. `905e77d1` took the power loss out of that test, which made it weaker. It is back as it was.

**Showed.** A worker lost power three seconds after some batches, and was replaced. The holders later lost their rows and manifests. Beyond `detailed_batches`, a give-up took those batches too, although the worker was back with its copies.

**Cause.** The log synced entries only along with the next copy, since the ledger can give them again. But of an outlined epoch without a manifest, the stores' entries are all that names a batch. The log also deleted its dead files as soon as it had written their entries anew, unsynced.

**Fix.** An append that lists any batch is synced.

**Test.** The case, that test, and `a_replaced_holder_gives_back_that_part_from_only_what_it_has_synced`, which loses every unsynced write. All three failed without the fix, and both tests passed 30 times in a row with it.

**Cost.** A shard that takes batches has about one more sync a second, or one for each batch if they come more seldom. No acknowledgement needs it, but a copy may queue behind it. Its effect on latency was not measured.
