# replicas/two-readmits-part-the-replicas

**Found by** a trial of what [an earlier fix](readmit-parts-the-replicas.md) had left uncovered.

**Showed.** Three replicas were put back from before one, two and three erasures, and each got the order `readmit`. The gateways then counted 1,000, 999 and 998 rows, and the cluster was `healthy`.

**Cause.** A replica asks the others whether they hold its lacking batches. Old files are not held, so all three heard that nobody did, and each took its own.

**Fix.** A replica first notes that it intends to readmit, and then asks whether any other does. The one with the later id gives way, and afterwards copies the batches like any that it lacks. It costs one more call to each holder.

**Test.** The case, and `only_one_replica_readmits_its_files_although_all_are_ordered_to`.
