# operator/sealed-losses-cannot-be-resent-in-order

**Found by** an independent check of the operator's tools. Its lines of code are those of release 0.6.

broken promise · several faults · D89, D85, P6

**Showed.** A keyed table loses sealed batches of two collectors. `give-up` lists each by name and snapshot, and they are sent again in that order, as the runbook says. 4 of 12 get a 409, such as "c1/1 would now undo the later batch c0/0", which is the earlier one. With four collectors it was 6 of 16. 5 of 5 runs, and 0 of 2 without sealing.

**Cause.** Once a whole epoch is given up, crates/ledger/src/rules/epochs.rs:66 leaves its manifest out of every search, although it is sound. crates/ingest/src/replica/resent.rs:120 then knows the order only within one producer. The link between the two is from reading.

**Fix.** A loss now lists the epochs whose manifests were sound when it took them whole, from version 13 on. Those manifests are kept, fetched and scrubbed like any other until their batches would have expired, so a search finds the given-up records. If one is lost later, it is made again empty, and only each producer's own order is known, as before.

To give such batches up one by one would also have kept the manifest, but a lost partition would then put millions of entries into the catalog. To let workers keep the files on their own, with no duty to repair them, would have made the answer depend on who is asked.

It costs a few bytes of the catalog for each epoch, and the manifests' space. A batch that is sent again needs a holder of its old partition, as any retry of a sealed one does. The main job's bytes are the same, by reasoning.

**Test.** The case, and in the suite `queries`, `sealed_corrections_are_sent_again_in_their_first_order`, which compares random orders with a model, and `the_manifest_of_a_given_up_epoch_may_be_lost_later`.
