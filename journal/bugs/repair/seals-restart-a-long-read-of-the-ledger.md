# repair/seals-restart-a-long-read-of-the-ledger

**Found by** an independent check of repair. Its lines of code are those of release 0.6.

crash or hang · unusual use · P44, D76

**Showed.** Four million meters have changed their collector, and another table is sealed twice a second, with `epoch_batches` of 4. After a worker's restart, all seven batches of one row that were sent to it took 10 s or more, in 2 of 2 runs. With that table idle, four were slow and the fifth took no time. The machine was busy, and a faster one may need more meters.

**Cause.** From reading, crates/ledger/src/node.rs:177 repeats a read without bound if any table was sealed or expired meanwhile. The pass of exceptions/listing.rs:69 then never ends, and each batch waits 10 s for it.

**Fix.** A sweep deletes a key directory only with its table, so a long read of one is no longer repeated. It only checks that the table still exists. That holds for the list of keys that were handed over too.
A [listing](../owners/moved-meters-are-listed-outside-the-budget.md) runs in a task of its own, in pages. Batches wait for it only during its first two seconds, and then look their keys up. Not to wait at all would have had every worker look up all its meters after a restart, where the usual listing takes milliseconds.

**Test.** The case, and the story `moved_meters_are_listed_in_pages_and_looked_up_once_they_do_not_fit`.
