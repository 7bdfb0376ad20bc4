# inputs/load-null-word

**Showed.** One `Null` among numbers made `--create` choose `TEXT`, whose maximum was `Null`.

**Cause.** Any cell that was no number widened its column to text.

**Fix.** Outside text, the usual words for NULL are NULL, and the load prints those that it met. If other odd cells would make text of a column that is at least half numbers or times, the load stops and names the line and the flags. [File dialects](../../file-dialects.md) has the design.

**Test.** `load::dialects::meter_exports_give_their_sums`.
