# writes/returning-star-repeats-shared-columns

**Showed.** An independent check of writes got six columns from `UPDATE … FROM meters JOIN plans USING (plan) RETURNING *`, where PostgreSQL gives five.

**Cause.** The star was expanded table by table.

**Fix.** It is expanded for each whole item of `FROM`, by the code that does so for a query.

**Test.** The case, and `writes.slt` in the node's `queries`.

**Cost.** None.
