# upgrades/upgrade-refuses-a-view-with-two-zones

**Found by** [an independent check of typing](../../checks/fifth-check-of-typing-and-the-store.md).

**Showed.** Views of release 0.6 with `ts AT TIME ZONE 'Europe/Zurich' AT TIME ZONE 'UTC'` gave PostgreSQL's value for a `TIMESTAMPTZ` column, and were refused after the upgrade. No release had this.

**Cause.** [The wider refusal of two zones](../sql/two-zones-convert-a-column-backwards.md) looked at a query with its views written out.

**Fix.** A conversion in a stored view is refused only as release 0.6 did, if it follows one to UTC. Statements and new views keep the wider rule. A materialized view without a retention is now checked when it is made, and not only when it is read. An old view over a column that was declared `TIMESTAMP` thus still converts it backwards.

**Test.** The case, and `time.slt` for new views.
