# safety/each-scan-unpacks-a-large-batch

**Showed.** 48 scans of one batch of 60 MB took a node past its memory.

**Cause.** A scan keeps its unpacked tile between its steps, and that was in no budget.

**Fix.** A scan reserves about what a tile will unpack to before it unpacks any, from an eighth of `memory_bytes`. If that is taken it lets go of the batch, and waits its turn outside the cores. A tile that is larger than the budget is read alone.

**Test.** `costly::scans_of_one_large_batch_take_turns` in the `end_to_end` suite.

**Cost.** Scans of tiles over 1 MiB wait for each other under load, and one that has waited reads its batch twice.
