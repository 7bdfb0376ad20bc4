# users/merge-source-named-like-a-column

**Showed.** An independent check with a data team's tools got 42601 for `MERGE INTO offer USING tariff ON offer.tariff = tariff.id`.

**Cause.** In the generated subquery DataFusion would take `tariff.id` for a field of the column, so that was refused.

**Fix.** The hidden table gets a private alias, in any query.

**Test.** The case, and `writes.slt` in the node's `queries`. The dialect's case that demanded the refusal now demands PostgreSQL's answer.

**Cost.** None.
