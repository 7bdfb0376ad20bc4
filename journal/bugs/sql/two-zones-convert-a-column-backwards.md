# sql/two-zones-convert-a-column-backwards

**Found by** an independent check of the clients.

**Showed.** `ts AT TIME ZONE 'Europe/Zurich' AT TIME ZONE 'UTC'` moved a `TIMESTAMP` column's 12:00 to 14:00, and PostgreSQL gives 10:00.

**Cause.** A column does not keep whether it was declared with a zone, but two conversions were refused only if the first zone was UTC.

**Fix.** Any two conversions of a column with different zones are refused, except [in a view that is already stored](../upgrades/upgrade-refuses-a-view-with-two-zones.md). A column that was declared `TIMESTAMPTZ` got the right answer, and now needs a cast too.

**Test.** The case, and `time.slt`.
