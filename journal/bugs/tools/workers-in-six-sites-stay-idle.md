# tools/workers-in-six-sites-stay-idle

**Showed.** A cluster in six sites was grown to twice its workers. The new ones got no partition, and it was `healthy`.

**Cause.** The placement controller kept as many partitions as the largest site has workers. The founding also took a third of all workers, which is more beyond three sites.

**Fix.** Both call `Partition::count_for`.

**Test.** `workers_that_are_added_in_six_sites_get_partitions`, in the ingest crate's `controller::plan::tests`.

**Cost.** None.
