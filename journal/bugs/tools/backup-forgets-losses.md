# tools/backup-forgets-losses

**Showed.** A restored table no longer named the rows that had been given up.

**Cause.** The manifest had no losses.

**Fix.** It has their amounts and extents. A restore records them as losses of no partition, which answers name and which expire like any other.

**Test.** `backup::mishaps::a_restored_table_names_its_losses`, end to end.

**Cost.** Format 2 of the manifest. Such a loss has `"partition": null`.
