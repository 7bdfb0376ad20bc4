# reads/purge-names-a-hidden-table

**Found by** an independent check of what SQL clients get.

**Showed.** A token for a barrier view sent `DROP MATERIALIZED VIEW daily PURGE`. The refusal named the table of that view, which the token may not see, and differed from the one for a missing name.

**Cause.** Such a token's catalog has all tables, so that barriers can be planned. This statement searched them by name, without asking which are concealed.

**Fix.** It leaves those out. The other searches by name ask already, or look only for dropped tables, which are never concealed. It costs nothing.

**Test.** The case.
