# owners/backlog-cannot-leave-a-full-owner

**Found by** an independent check of the write path of keyed tables. Its lines of code are those of release 0.6.

broken promise · one fault · P9, P44, P48

**Showed.** A collector is offline while another fills their partition. Three workers are added. Its backlog, later than every row of its meters, uses up the reserve. Batch 33 of 177 then gets a 503 for good, while new disks have 75 of 100 MiB free. That was so in 3 of 3 runs.

**Cause.** crates/ledger/src/rules/claims/mod.rs:208 hands a key over only from after the newest row of the whole shard, or after its reservation. A producer that is refused never gets that far. controller/plan.rs:212 moves a full replica only to a disk twice as large.

**Fix.** When a full owner refuses a part and the usual hand-over moves nothing, a gateway asks a holder for the gap that each key's rows leave around the batch. The ledger hands those times over, with a cession, unless the shard has changed since the search. A gap ends at the key's next row, so a wrong clock, or live readings that came first, do not block it.

Two other designs were rejected. Each key's newest time in the ledger would cost every commit its keys. A doubt and a fence, as for a release, are undone by each claim, which the producer's other batches make all the time.

It needs version 13, and costs nothing until a disk refuses a batch. Then one replica reads the keys of its tiles from the batch's first time on, one search at a time for each gateway and shard. Corrections of stored rows must still go to their owner. The search is repeated while the owner commits other batches, and fails if those never pause for a tick.

**Test.** The case, `a_backlog_leaves_a_full_owner_for_the_gaps_that_its_keys_have_there`, and the model's `a_gap_changes_hands_only_while_no_row_has_come_into_it`.
