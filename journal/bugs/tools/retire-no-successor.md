# tools/retire-no-successor

**Showed.** In a cluster of three, `retire` waited for ever without a word, and the node lost its vote at once.

**Cause.** The ledger accepted a retirement that no plan could carry out.

**Fix.** It is refused with a 409 unless three workers remain. See also tools/retire-last-voters and tools/retire-keeps-seat.

**Test.** `commands::only_a_member_that_the_cluster_can_spare_is_retired` in `end_to_end`.

**Cost.** None. A retirement that has been accepted still cannot be called off.
