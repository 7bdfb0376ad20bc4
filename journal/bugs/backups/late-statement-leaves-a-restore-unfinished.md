# backups/late-statement-leaves-a-restore-unfinished

**Found by** an independent check of the changes to the commands.

**Showed.** A proxy hung up on the statement that writes a restore's marker, and delivered it after the restore had ended. The marker was back, and backups to that place were refused until somebody dropped it.

**Cause.** The restore took a statement without a reply for one that has run or never will.

**Fix.** Each statement has a `request_id`. After an unknown outcome the restore uses that id up at each of its gateways, which then refuse the statement if it comes. That takes at most two seconds after a lost reply.

Having `backup` pass over a marker without a hold was rejected: whoever may only read the backup has no hold, and an empty cluster's backup would then replace the one that is being restored.

**What stays open.** A gateway that the id does not reach still runs a late statement, as another one behind the same load balancer may. No row is lost, and `backup` names the statement that drops the marker. A whole fix needs a condition that the ledger checks.

**Test.** The case.
