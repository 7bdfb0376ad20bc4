# ledger/old-head-stops-a-migrated-voter

**Showed.** In a history that began on `febcaf38`, some files from before the upgrade were put back among a voter's migrated ones, as by a restore that breaks off.
The node then stopped at every start, with `the ledger on disk has format 5; I know 4`.

**Cause.** The migration judged a ledger by its `head` alone, and then met a log of today's format.

**Fix.** If today's log has entries, the older files are deleted, and the replica is mended like any damaged one. To skip the newer files would convert a ledger that lacks them. They are skipped only if they are empty, or if an earlier start has already moved the folder aside; the high-water marks then tell what is lacking.

**Test.** The case, and `a_checkpoint_from_before_the_migration_stops_no_voter_and_undoes_nothing`.
