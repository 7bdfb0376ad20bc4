# safety/repeated-column-swells-a-row

**Showed.** An independent check selected a text of 8 MB under 60 names over PostgreSQL, and a node of 256 MiB held 566 MiB. Since [large rows are streamed](large-rows-unanswered.md) under a `LIMIT`, it did so there too.

**Cause.** The value travels once, and room is reserved for that. Picking columns from a stream needs no sandbox, so nothing measured the row that was made of it.

**Fix.** An answer that has one streamed column more than twice is made in a sandbox, and is ended if the node's memory runs out.

**Test.** `only_a_sandbox_repeats_a_streamed_value_many_times` in `tallyfold-sql`.

**Cost.** Such a query keeps a sandbox while its rows are read.

**Attack.** An independent check found no fault by reading.
