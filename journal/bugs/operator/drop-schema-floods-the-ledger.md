# operator/drop-schema-floods-the-ledger

**Found by** an independent check of tokens.

**Showed.** A limited token's `DROP SCHEMA` had the ledger refuse 400 transactions a second until its timeout, if the schema had a materialized view of a table that the token may not read.

**Cause.** The statement was planned without that view. The ledger took the view for a rival's, and the statement began again.

**Fix.** The statement is refused if the committed catalog has such a view in the schema, as one that would take the view's name already was. The message does not name the view. It costs nothing.

**Test.** The case.
