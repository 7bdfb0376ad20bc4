# tools/backup-frozen-gateway

**Showed.** With one of three gateways frozen, a backup did not end.

**Cause.** A request waited sixteen minutes, after which no other gateway was tried.

**Fix.** Backup and restore probe a gateway while they wait for it, and go to another after ten seconds of silence, however long the request had run.

**Test.** `backup::mishaps::a_backup_leaves_a_gateway_that_freezes`, end to end.

**Cost.** None.
