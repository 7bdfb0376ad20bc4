# replicas/full-disks-stop-expiry-for-good

**Showed.** An independent check of the core filled three disks with a table that a view outlives. Its rows never expired, so saving never went on.

**Cause.** Such rows expire only once two replicas are whole and have stored their states, and neither had any space.

**Fix.** While the cluster has such a view, a worker refuses new batches that would leave less than 8 MiB and a 256th of those tables, up to 1 GiB. Repairs and states may use that room. The ledger's reserve was no choice, since nothing could free any space once that is gone.

**Test.** The case, and `state_tables::rows_expire_from_the_disks_that_they_have_filled` in the node's `queries`.

**Cost.** That much disk. It does not help against another program that fills it, or states that are larger.
