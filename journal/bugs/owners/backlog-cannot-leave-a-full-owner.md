# owners/backlog-cannot-leave-a-full-owner

**Found by** an independent check of the write path of keyed tables. Its lines of code are those of release 0.6.

broken promise · one fault · P9, P44, P48

**Showed.** A collector is offline while another fills their partition. Three workers are added. Its backlog, later than every row of its meters, uses up the reserve. Batch 33 of 177 then gets a 503 for good, while new disks have 75 of 100 MiB free. That was so in 3 of 3 runs.

**Cause.** crates/ledger/src/rules/claims/mod.rs:208 hands a key over only from after the newest row of the whole shard, or after its reservation. A producer that is refused never gets that far. controller/plan.rs:212 moves a full replica only to a disk twice as large.

**Fix.** It is open. This has been proposed: Hand keys over from after their own newest rows, which a holder can tell behind a fence. Treat a reserved time as a range of its own.

**Test.** The case, which is expected to fail.
