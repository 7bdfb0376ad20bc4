# A waiting trim bars a resend

**Showed.** In an independent check of the core, a `DELETE` of another meter and day found no row. A given-up batch with one expired row and one young row then got a 409 when it was sent again (D89). [The earlier fix](empty-delete-bars-a-resend.md) covers only a trim that has been erased.

**Cause.** `Removals::may_have_matched` in crates/model/src/removal.rs tries the predicates of waiting trims too.

**Fix.** It passes over trims. A batch that is sent again loses its expired rows by the watermark.

**Test.** `retention/waiting-trim-bars-a-resend`, and `a_waiting_trim_is_not_taken_for_a_delete` in the ledger's rules.
