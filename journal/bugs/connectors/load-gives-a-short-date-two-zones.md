# connectors/load-gives-a-short-date-two-zones

**Showed.** An independent check of clients found that `load --zone` moved `2026-1-5 Z` by that zone's offset.

**Cause.** The loader looked for a zone only after a time's first ten characters.

**Fix.** It asks the parser of batches whether the time has one.

**Test.** The case, and `no_part_of_a_time_is_dropped_or_guessed`.
