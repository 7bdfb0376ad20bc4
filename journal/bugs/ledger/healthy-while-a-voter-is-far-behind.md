# ledger/healthy-while-a-voter-is-far-behind

**Found by** an independent check of the ledger.

**Showed.** A voter was paused until the log had passed it. While it fetched the ledger, `/v1/cluster` said `healthy`, although that voter lacked hundreds of entries and refused queries.

**Cause.** A replica called itself caught up if it had caught up once since its start, and heard heartbeats. Those go on during a transfer, and beside a slow disk.

**Fix.** A survey now names the snapshot that its own node has applied, and a replica has caught up only if it applies that within the survey's 300 ms. It takes version 13, and adds three bytes to each probe.

**Test.** The case, and `layout::a_voter_that_hears_heartbeats_but_lacks_entries_has_not_caught_up`.
