# safety/library-panics-are-logged

**Open.** No batch is lost, and the node goes on.

**Showed.** Of 5,000 Arrow and Parquet bodies with one byte changed, 84 left a panic in the gateway's log, which P45 rules out. No body got an `internal` error, and the node went on.

**Cause.** The libraries assert what they should check. The checker catches the panic and refuses the batch, but by then it is logged.

**Test.** `hostile::no_mutated_body_makes_a_library_panic` in the suite `check` of `tallyfold-ingest` is expected to fail.

**Not done.** The panics were traced to seven places, for a table of only two columns: three in Arrow's schemas, two in its bitmaps, and two in the decoding of Parquet's pages. Arrow's could be checked beforehand, one by one, with no way to know that none is left. Parquet's depend on the bytes within a page, so to foresee them takes a second decoder. A hook that kept them out of the log would only hide them, and a true bug of the checker with them.
