# feeds/load-counts-a-total-whose-label-is-left-out

**Found by** an independent check of the connectors.

**Showed.** Subtotals doubled a sum if `--leave-out` named their label's column.

**Cause.** The check saw only the table's columns.

**Fix.** It sees the other fields as text. With `--leave-out`, CSV is split into fields once more.

**Test.** The case.
