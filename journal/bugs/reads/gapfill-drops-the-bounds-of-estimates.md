# reads/gapfill-drops-the-bounds-of-estimates

**Found by** an independent check of what SQL clients get.

**Showed.** Estimates beside `time_bucket_gapfill` were called `derived`.

**Cause.** Each measure is wrapped in a `CASE`, and any expression over an estimate was derived.

**Fix.** A `CASE` whose conditions are exact, and whose results all have one bound, keeps that bound. It costs nothing.

**Test.** The case.
