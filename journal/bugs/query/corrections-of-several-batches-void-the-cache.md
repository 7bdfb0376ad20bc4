# query/corrections-of-several-batches-void-the-cache

**Showed.** `bench --variant corrected` moved 621 KB/s, and 1.1 to 1.9 MB/s on a starved machine. No answer was wrong, and nothing was logged.

**Cause.** A refresh sends a few corrections as their values. The rows of one batch have their text spelled out, but those of several had become a dictionary, which the
plan's expressions refused. The gateway took that for an error in the rows: it dropped the cached partial, and each waiting query gathered all groups by itself.
That made the next refresh later, so it had several batches too.

It also made `sharing::a_site_shares_through_every_kind_of_change` fail in about three runs of ten, since a hub whose refresh fails declines its subscribers.

**Fix.** The text is spelled out first. Each fallback of the caches now logs the error that it hides. Arrow's complaint had passed for `bad_value`, so an argument that the query crate itself gives a kernel wrongly is now `internal`.

**Test.** `subtraction::corrections_of_several_batches_share_a_refresh` in the node's `queries`. Every test of that suite fails if a fallback has hidden an internal error.
