# saving/old-disk-forgets-move

**Showed.** A voter had moved, with `has_moved` set for that one start. Later it came back at its new address on a disk from before the move, and never caught up.

**Cause.** It went only by the address that its own disk had for it, and so took itself for a copy.

**Fix.** It also asks the other replicas, without claiming anything. If one has it at its present address, and nothing answers for it at the old one, it carries on.

**Test.** `members::a_voter_that_has_moved_comes_back_on_a_disk_from_before_its_move`, in the ledger's suite `cluster`.

**Cost.** None.
