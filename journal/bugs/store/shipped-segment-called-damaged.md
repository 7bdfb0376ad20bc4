# store/shipped-segment-called-damaged

**Showed.** Seed 27011302 of `shapes.py` wiped a worker just after a `DELETE`. All its answers were right, but that worker logged `unpacking a shipped segment` with `is_damaged: true`, though nothing had damaged a file.

**Cause.** The flag was set for a file that fails its checksums, and also for a sound one with a copy that no holder confirms, as when [an erasure overtakes a shipment](unconfirmed-copy-taken-for-wrong.md).
That the second happened here is inferred from the seed's steps: the line could not tell them apart, and the other logs were not kept.

**Fix.** The line says which of three reasons it was, and only the first is `damaged`. The same files are installed and unpacked as before.

**Test.** `a_sound_file_is_not_called_damaged_if_its_copies_are_not_upheld`, in the store's `shipping.rs`. It checks the reason, which the former code did not give, and does not read the log.

**Cost.** None.

**Attack.** An independent check read the change, and found that `shapes.py` would no longer notice a shipped file with wrong values under true checksums. So that now also fails on the warning about such a copy.
