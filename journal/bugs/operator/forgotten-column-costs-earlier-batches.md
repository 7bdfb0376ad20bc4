# operator/forgotten-column-costs-earlier-batches

**Found by** an independent check of the operator's tools.

**Showed.** The ledger was put back to before an `ADD COLUMN`. After `accept-loss`, 20 earlier batches never came back, `give-up` listed nothing, and the runbook's next step gave them all up.

**Cause.** A copy that is read from a segment has NULLs in the further columns of the batches that share its block. The asker decoded it by the ledger's narrower table, and refused it.

**Fix.** A copy from `set-aside` loses its trailing columns of NULLs before it is verified, whatever their types. No digest counts those. That also covers a forgotten default or new type, which are added columns too, and a position that another column has taken since. It costs one more copy of the bytes while taking back.

**Test.** The case, and `null_columns_at_the_end_go_without_a_schema` in the codec's laws.
