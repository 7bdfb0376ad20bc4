# operator/forgotten-erasure-costs-trimmed-batches

**Found by** an independent check of the operator's tools.

**Showed.** The ledger was put back to between a `DELETE` and its erasure. After `accept-loss` the table was out of service, `give-up` listed nothing, and the runbook's next step gave up 20 batches with three sound copies each.

**Cause.** A trimmed copy is taken back only once the ledger is erasing through its deletion. The ledger had forgotten that it was, and waited its 8 to 16 hours again. The partition was then held back for four more, since no replica could tell which rows the deletion took. The first try at a fix missed that.

**Fix.** The removals from before an accepted loss are erased at once, and a partition that cannot tell has two seconds. Taking the copies back without that would have changed the snapshots before the `DELETE` in silence. So a look back past those removals is refused some hours sooner, and often at all times and values, and the table's next removal may be preceded by one empty round.

**Test.** The case.
