# ledger/early-purge-waits-a-day

**Showed.** `a_purge_waits_for_a_backup_out_of_sight` began to fail after unrelated changes. On processes, a table that was purged under a backup's hold, just after the founding, was still on the disks 45 s later in 8 runs of 9, four of them of `fc4115ef`.

**Cause.** The ledger's time begins about half a second after the founding. Its first anchor takes each hidden table for one that format 3 has dropped, and keeps it for another day.

**Fix.** It passes over purged tables. Those exist only from version 11 on, so no older release applies the anchor otherwise.

**Test.** That story, and `the_first_anchor_keeps_no_purged_table` in the ledger's rules, which does not depend on timing.
