# repair/seals-restart-a-long-read-of-the-ledger

**Found by** an independent check of repair. Its lines of code are those of release 0.6.

crash or hang · unusual use · P44, D76

**Showed.** Four million meters have changed their collector, and another table is sealed twice a second, with `epoch_batches` of 4. After a worker's restart, all seven batches of one row that were sent to it took 10 s or more, in 2 of 2 runs. With that table idle, four were slow and the fifth took no time. The machine was busy, and a faster one may need more meters.

**Cause.** From reading, crates/ledger/src/node.rs:177 repeats a read without bound if any table was sealed or expired meanwhile. The pass of exceptions/listing.rs:69 then never ends, and each batch waits 10 s for it.

**Fix.** It is open. This has been proposed: Let a reader keep the sweep from its view, or repeat only if its own records were swept. No batch should wait for a listing.

**Test.** The case, which is expected to fail.
