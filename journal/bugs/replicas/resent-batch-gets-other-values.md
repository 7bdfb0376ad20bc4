# replicas/resent-batch-gets-other-values

**Found by** an independent check of operations.

**Showed.** A batch was given up whole, and the same bytes were confirmed again. After `USING energy * 1000` its row read 7 and not 7,000. It also got a newer default, and after a rename its values went into another column. `02dc40cf` does the same.

**Cause.** It was read as a new batch. [The fix for resent parts](../operator/resent-part-gets-other-values.md) applied only if some part had survived.

**Fix.** After a fill, a changed default, or a name that has passed to another column, the batch needs the digest that its rows had last: that of its successor, or without a fill its own. Otherwise a 409 says to send them under another identity.

**Cost.** A keyed batch is refused after a plain widening too, as its parts and a batch without a key already were. Its successor still has the dropped column, so the digests differ. So it is after any fill that made no successors, and, if its record is lost, after any fill or passed name.

**Without a record.** A manifest may be lost too, and a restored table has none for what was given up before its backup. Such a batch is taken to be as old as it can be, and any later fill, changed default or passed name refuses it. At first a restored table made no such test, and a changed default went unnoticed.

**Test.** The case, `replicas/restored-table-gives-a-resent-batch-other-values`, `a_resent_batch_gets_its_former_values_or_is_refused`, `so_does_one_whose_record_is_lost` and `a_restored_table_gives_a_resent_batch_no_other_values`.
