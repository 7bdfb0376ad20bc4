# feeds/load-swaps-a-night-for-one-gap

**Found by** an independent check of `load`.

**Showed.** With `--repeated-hour`, one missing reading swapped both hours of every meter in a file that ran the other way.

**Cause.** Only a complete night overruled the flag, and the count took no notice of a series' direction.

**Fix.** That exception is deleted: whatever the order settles, for the night or for one known series, holds with or without the flag. The count refuses a series that runs against the flag and then turns. A grown file that shows a saved hour to be wrong is now refused as changed.

**Test.** The case, and the unit tests of `repeated_hour`.
