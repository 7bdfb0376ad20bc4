# ledger/index-bit-flip-counts-twice

**Showed.** One flipped bit in the index's list of tables made a voter list no batches and count a retry twice, or panic at every start.

**Cause.** The tree writes a checksum of that list and never reads it.

**Fix.** The list is checked against it before the tree is opened, and a tree whose file `current` is missing is damaged and not empty. Replicas do
not compare digests of their states.

**Test.** `no_flipped_bit_in_a_tree_goes_unnoticed_or_costs_a_table`, among the ledger's unit tests.

**Cost.** None.
