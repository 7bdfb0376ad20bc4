# store/zone-rules-end

**Showed.** A time in a named zone after 2099 had no summer time.

**Cause.** The library's tables of zones end there.

**Fix.** The time is read in the last year before 2100 in which its day has the same weekday, and moved back by whole days.

**Test.** `text_formats::values_are_read_exactly_or_refused` in the ingest crate's `check`.

**Cost.** A replay of a batch that was saved with the wrong time gets a 409.
