# replicas/second-listing-stops-start

**Found by** an independent check of the replicas' fixes.

**Showed.** A shard's folder could be listed once, and not the next time. The node exited.

**Cause.** A start listed each folder once to see whether it could, and once more for its files.

**Fix.** The first listing is the one that is used. The error of any listing now names its folder.

**Test.** The case, and `a_folder_that_cannot_be_listed_gives_its_batches_later_or_goes_once_they_are_fetched` for the path that remains. A disk in memory cannot fail just one listing, so only the case fails without the fix.
