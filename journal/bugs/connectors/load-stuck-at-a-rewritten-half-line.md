# connectors/load-stuck-at-a-rewritten-half-line

**Showed.** An independent check of the tools' fixes added a column with a default while half a line was saved. A keyed table, and any restored one, then refused the file for good. A table without a key kept the half.

**Cause.** The cluster replaces no batch from before a rewrite, and `load` took that for a changed file. A restored batch without rows does not say that it was one line.

**Fix.** No such line stops its file. If the half has the whole line's key, the line supersedes it.

Without a key, a replacement now [takes the rewritten row](../../retracting-updated-batches.md), and `load` follows the half through the batches that name it.

**Left.** If the key itself was cut, or a restore came after the rewrite, the load leaves the row, and fails once with the line's number.

**Test.** The case, and `load::altered::half_a_line_that_was_written_anew_yields_only_to_its_own_key_and_never_stops_its_file` in `end_to_end`.
