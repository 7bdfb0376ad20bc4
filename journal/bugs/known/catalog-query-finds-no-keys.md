# known/catalog-query-finds-no-keys

**Showed.** An independent reading of the promises found that `SELECT to_jsonb(conname) FROM pg_constraint` gives no row for a table with a key, where P21 demands the row or an error.

**Cause.** `plan_system` plans a catalog query that it does not understand again without the tables of keys, defaults and comments, so that tools still see their tables.

**Fix.** Open. An error in its place would also fail the tools' questions about foreign keys, whose true answer is empty. It has not been tried which tools depend on that.

**Test.** The case.
