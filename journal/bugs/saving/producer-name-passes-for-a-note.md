# A producer's name passes for a note of origin

**Showed.** A row of the batch `sql-export~north/1` was updated. The retraction of `north/1`, another producer's batch, then removed it (P29, D30).

**Cause.** `BatchId::origin` in crates/model/src/origin.rs takes any producer that begins with `sql-` and has a `~` for the note of an update, and intake accepts such names.

**Fix.** Only the whole form of a gateway's name, or a numbered one of `load` or of a rewrite, counts as a statement's.

**Test.** `saving/producer-name-passes-for-a-note`, and `rows_keep_their_first_origin_whatever_its_name`.
