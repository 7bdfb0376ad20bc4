# retention/dropped-view-refuses-a-batch

**Showed.** An independent check of [that fix](../known/failing-view-stops-expiry.md) dropped the view that refused its rows, and was still refused. No release had this.

**Cause.** Dropped views still take in expired rows, and so were tried too.

**Fix.** Only views in use are tried. If a dropped one then stops an expiry, `problems` says so until it is purged.

**Test.** The case, and `state_tables::a_row_on_which_a_view_fails_is_refused` in the node's `queries`.
