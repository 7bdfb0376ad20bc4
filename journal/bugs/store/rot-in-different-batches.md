# store/rot-in-different-batches

**Showed.** One bit flipped on each of three replicas, each at another place. Every byte had two good copies, and all 30 batches were lost.

**Cause.** One bad checksum costs all the batches of a tile or a block, and repair takes only whole batches from one holder.

**Fix.** Each segment has a `.parity` file: for each 4 MiB, a checksum of each page and 8 KiB of XOR sums (`store/src/parity.rs`). A replica writes over a bad page if the mended bytes have that page's checksum. That mends any one run of 4 KiB in a stripe, and scattered flaws that fall in different groups: there are 32 in a small stripe and 2 in a full one. Larger damage is repaired from peers as before. If none has the batch, the bad pages are taken from any peer whose file is the same, which those checksums prove; and a copy that is damaged in all three logs is outvoted bit by bit, which its digest proves. What remains is damage beyond the parity, on every replica, in the same batch, where the replicas flushed different spans. Parity is written before its segment gets its name and deleted before it goes. The scrubber has it written where it is missing, as in a folder of an earlier version.

**Test.** `parity::a_flipped_bit_or_a_zeroed_sector_costs_no_batch_even_without_a_peer` and its two neighbours, in the store's suite. `repair::a_segment_that_has_rotted_everywhere_is_mended_from_the_sound_pages_of_its_twins` and `a_copy_that_has_rotted_in_every_log_is_outvoted_byte_by_byte`, in ingest's stories. The store's other random stories run as before, without parity so that their flaws still cost batches, and again with it.

**Cost.** Up to 12.3 KB for each 4 MiB of a segment: 0.3% of a large one, 1.6% of one of 700 KB. Each new segment is read back once, and takes one more sync. The budgets in `density.rs` now count all but the parity, which has its own; with it, two of them would be passed: 1.610 B a row for 1.6 (11,720 B beside a segment of 897,033 B), and 3.440 for 3.4 (10,804 B beside 663,494 B).
