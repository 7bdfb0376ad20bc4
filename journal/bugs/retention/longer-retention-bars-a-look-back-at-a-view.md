# retention/longer-retention-bars-a-look-back-at-a-view

**Showed.** An independent check of [floors](../../floors.md) found it. `as_of` of a lasting view was answered after its rows had expired, and got a 410 once the table's retention was made longer (P20, and sql.md on views). So an old bill can no longer be repeated.

**Cause.** A floor is a kind of `Loss`, and `has_folded_exactly` demands that the table has had none since the snapshot.

**Fix.** It passes over floors, which take no row.

**Test.** The case, and `a_folded_row_is_looked_back_at_and_no_replacement_revives_it` in the node's `queries`.
