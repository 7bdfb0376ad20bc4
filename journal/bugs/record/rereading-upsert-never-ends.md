# record/rereading-upsert-never-ends

**Found by** the fix of [large-upsert-never-ends](large-upsert-never-ends.md), of which it is the rest.

crash or hang · unusual use · D10

**Showed.** An upsert of 1.2 million keys takes its rows from its own table, beside some 40 corrections a second. It ends only at its timeout of 60 s (one run), and ends well if the corrections are for other keys.

**Cause.** Its proposed rows were made from those that the corrections replace, so it cannot be redone from them, and begins again. By reading, so does a slow write that sets keys, a `MERGE` that deletes, and an `UPDATE` of a table without a key whose rows others keep changing. See [lone writes](../../lone-writes.md).

**Fix.** It is open. A lock for the whole statement would end it, but would keep live batches waiting for that long. Where each proposed row depends only on its own key's row, the source could be run again on the touched rows.

**Test.** The case, which is expected to fail.
