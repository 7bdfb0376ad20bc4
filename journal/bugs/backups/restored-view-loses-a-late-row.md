# backups/restored-view-loses-a-late-row

**Showed.** A view's retention was shortened and lengthened again. After a restore it took a row that it had refused before, and lost it when the batch expired. An independent check of operations found it.

**Cause.** The guard acted only on a state table that had a change of retention in its history. A restored one inherits the watermark without that history.

**Fix.** It also acts on a state table that was filled before it became one, so tables that are restored already are covered.

**Test.** The case, and `a_restored_view_refuses_a_row_that_its_former_retention_would_hide`.
