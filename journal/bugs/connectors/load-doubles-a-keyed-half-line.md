# connectors/load-doubles-a-keyed-half-line

**Showed.** An independent check of the tools' fixes updated a row whose key had been cut to 10, and loaded the line with 1002. The table had both.

**Cause.** A keyed `UPDATE` leaves the old row in its batch, so the half seemed untouched, and its new version outlived the replacement.

**Fix.** If the keys differ and SQL has written since, `load` asks whether the table still has that very row, and otherwise leaves the line and says so.

**Test.** The case, and `load::altered::half_a_line_that_was_written_anew_yields_only_to_its_own_key_and_never_stops_its_file` in `end_to_end`.

**Cost.** An update that changes no value, or that comes between that query and the replacement, is missed.
