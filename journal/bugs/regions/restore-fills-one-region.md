# regions/restore-fills-one-region

**Found by** an independent check of regions. Its lines of code are those of release 0.6.

broken promise · plain use · P54, P46

**Showed.** Three regions fill about 85 of each disk's 200 MiB. Their backup is restored into an equal cluster. It fails with 503 `disk`: one region's disks hold 184 MiB, and the other six no row (3 of 3 runs). Where it fits, every restored producer's home is in the gateway's region. All later rows go there too, and that region's loss gives other regions' producers a 503. No document says so.

**Cause.** A backup records no region. crates/backup/src/restore/coordinator.rs:299 enters every producer in the gateway's region, and crates/ledger/src/rules/homes/mod.rs:187 makes that its home, which never changes region.

**Fix.** It is open. This has been proposed: Record each batch's region, and restore it there, or else wherever there is room. Let a restored producer's first live batch choose its home.

**Test.** The case, which is expected to fail.
