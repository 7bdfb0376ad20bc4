# txn/fetch-from-other-table

**Showed.** Two tables were swapped by renames. A fetch of `t/batches/p/1?snapshot=N`, for a snapshot before that, gave the rows of the other table's `p/1`. A listing with `?after=N` left out that table's earlier batches, which `t` had not held at N, so a reader that follows the listing never heard of them.

**Cause.** That of [as-of-other-table](as-of-other-table.md), whose fix reached queries and a listing's `snapshot`, but neither a fetch nor `after`.

**Fix.** A fetch gets a 404 if the name has passed since its snapshot. So does a listing if the name has passed since `after`, and its present table had batches by then. A table that was made anew has none, and can be followed as before.

**Test.** `catalog::a_fetch_or_a_listing_refuses_a_name_that_has_passed`, in the suite `queries` of `node`.

**Cost.** After such a swap, a reader that follows a listing must begin again without `after`.

**Attack.** An independent check ran the story on real processes, then `load` twice, `verify` and `backup` after a swap, after a table was made anew, and after an `UNDROP` that took the name back. All gave the right rows, and only the fetches and listings above were refused. No other route takes both a name and a snapshot, and a backup goes by ids. The Kafka consumer lists without a snapshot or `after`, and the console neither lists nor fetches, so they were only read. No upgraded folder was tried.
