# regions/restore-fills-one-region

**Found by** an independent check of regions. Its lines of code are those of release 0.6.

broken promise · plain use · P54, P46

**Showed.** Three regions fill about 85 of each disk's 200 MiB. Their backup is restored into an equal cluster. It fails with 503 `disk`: one region's disks hold 184 MiB, and the other six no row (3 of 3 runs). Where it fits, every restored producer's home is in the gateway's region. All later rows go there too, and that region's loss gives other regions' producers a 503. No document says so.

**Cause.** A backup records no region. crates/backup/src/restore/coordinator.rs:299 enters every producer in the gateway's region, and crates/ledger/src/rules/homes/mod.rs:187 makes that its home, which never changes region.

**Fix.** The manifest names each partition's region, and a restored batch counts as having entered there, so its producer gets its home there too. Regions that the cluster lacks are dealt to those that the backup does not name. A batch that a full disk refuses goes to another region, and takes its keys along. That is all that a backup of an earlier release gets, since it names no region.

To give restored producers no home until their first live batch was rejected: the restored rows of one `cluster_by` value would then lie in every partition.
The cost is that restored rows cross between regions once. The main job has no restore.

**Test.** The case, and `backup::regions` in `end_to_end`.
