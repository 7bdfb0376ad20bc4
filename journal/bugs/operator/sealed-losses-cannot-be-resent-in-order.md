# operator/sealed-losses-cannot-be-resent-in-order

**Found by** an independent check of the operator's tools. Its lines of code are those of release 0.6.

broken promise · several faults · D89, D85, P6

**Showed.** A keyed table loses sealed batches of two collectors. `give-up` lists each by name and snapshot, and they are sent again in that order, as the runbook says. 4 of 12 get a 409, such as "c1/1 would now undo the later batch c0/0", which is the earlier one. With four collectors it was 6 of 16. 5 of 5 runs, and 0 of 2 without sealing.

**Cause.** Once a whole epoch is given up, crates/ledger/src/rules/epochs.rs:66 leaves its manifest out of every search, although it is sound. crates/ingest/src/replica/resent.rs:120 then knows the order only within one producer. The link between the two is from reading.

**Fix.** It is open. This has been proposed: Keep a given-up epoch's manifest until its batches would have expired, and let `Sought::GivenUpAfter` read it.

**Test.** The case, which is expected to fail.
