# query/corrections-of-several-batches-void-the-cache

**Showed.** `bench --variant corrected` moved 621 KB/s, and 1.1 to 1.9 MB/s on a starved machine. No answer was wrong, and nothing was logged.

**Cause.** A refresh sends a few corrections as their values. The rows of one batch have their text spelled out, but those of several had become a dictionary, which the
plan's expressions refused. The gateway took that for an error in the rows: it dropped the cached partial, and each waiting query gathered all groups by itself.
That made the next refresh later, so it had several batches too.

**Fix.** The text is spelled out first. A filled partial that is dropped for an error now leaves a line in the log.

**Test.** `corrections_of_several_batches_share_a_refresh` in the node crate.
