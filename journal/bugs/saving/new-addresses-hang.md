# saving/new-addresses-hang

**Showed.** A cluster whose machines had all been given new addresses never elected a leader, and gave no reason.

**Cause.** The ledger tied each id to one address for good, and a returning voter ignored those that knew it at another.

**Fix.** A node that starts on a folder of the cluster with `has_moved` may have a new address, if it no longer answers at the old one. The ledger records that. Until it can, a seed is dialled where it has answered.

**Test.** `members::nodes_that_keep_their_folders_may_change_their_addresses` and `members::a_copy_of_a_folder_cannot_take_the_place_of_a_node_that_is_running` in the ledger's `cluster`.

**Cost.** A new variant in the log. Without that setting it names both addresses in its log, and waits: see saving/copy-takes-over.
