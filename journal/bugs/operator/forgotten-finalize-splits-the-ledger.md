# operator/forgotten-finalize-splits-the-ledger

**Showed.** The ledgers were put back from copies made before `cluster finalize`, and the loss was accepted as the runbook says. Later one node restarted, and confirmed a retraction. Only it applied that, and without the batch's updated row. The gateways gave different rows for one snapshot, while the cluster was `healthy`. An independent check of operations found it.

**Cause.** The file `witness/11.version` stays, so `version_marker::load` activates version 11 in each node, while the ledger's state is at 10. Gateways go by the former, and send commands such as `MoveRows` and `BarRetractions`. The rules apply these to the `Extension`, which a checkpoint of version 10 leaves out. A replica that restarts thus has another state than the others, and decides `may_retract` otherwise. Neither `problems` nor the runbook says to finalize again.

**Fix.** The leader finalizes again in the entry that accepts the loss, and before any commands if its own folder or one of those has a later version than the state. To take the nodes back instead would not undo the files that they have written.

**Test.** The case in `tests/promises/upgrades`, and `a_ledger_that_has_forgotten_a_finalize_takes_the_version_of_its_nodes`.
