# ledger/late-move-displaces-a-node

Nothing is lost, and no answer is wrong.

**Showed.** A worker was started at a second address, and its gateway's command was held up for 5 s. Meanwhile it was started at a third, and admitted. The ledger then had it at the second, which stops a worker as if it had a twin.

**Cause.** `Move` said nothing of what its sender had seen.

**Fix.** `CheckedMove` names the version of the layout in which the sender found the node gone. It is refused if the member has changed since, and a node that still waits asks again.

A late `Remove` does no such harm. Only the steward sends one, and only for a node that is retiring. Nothing takes that mark back, and such a node can never join again once it is removed.

**Test.** `members::a_late_move_does_not_displace_a_node_that_has_moved_on`, in the ledger's suite `cluster`.

**Cost.** One more kind of change in the log, and so version 9 of the messages. `Move` replays as it did.

**Attack.** An independent check only read this. A command that is sent again gets its first answer by its nonce. A second one for the same address changes nothing but the stamp, and a move that this refuses is asked for again, since only
`AlreadyExists` ends a node's tries. The verdict rests on the stamps alone, which every format has kept. No counter closes the rest: the node that goes back writes nothing, and need not have `has_moved`, so the log is the same as if it had stayed at the second address.

## A node that goes back

**Showed.** A node that went back to its first address was a member as it stood, so its return left nothing in the log by which the late move could be refused. It had to be started once more, with `has_moved`.
To write each return into the log would end that, but no node could then start while the ledger takes no commands.

**Fix.** A node that starts with `has_moved` leaves a note in its folder `witness` until it has been admitted. A start that finds the note asks for a move to its present address, even if that is the known one, which gives the member a new stamp.
The note also stands for `has_moved`, since the late move may arrive between the node's start and that fence.

**Cost.** A copy of a folder that has the note may take its node's place while that is down, as if it had been given `has_moved`.

**Test.** `members::a_late_move_does_not_displace_a_node_that_has_gone_back`, which now tries three times as many moments, with `has_moved` and without. There is no case on real processes.
