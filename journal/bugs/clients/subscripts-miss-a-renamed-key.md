# clients/subscripts-miss-a-renamed-key

**Showed.** In an independent check of [a fix](django-and-peewee-cannot-list-keys.md), `indkey AS cols` taken at each of its `generate_subscripts` lacked the key's last column. No release had this. But in all of them `(indkey)[0]` was NULL, and `indkey[0:0]` empty.

**Cause.** A list was taken to begin at 0 if its text ended in `indkey`. So the subscripts were lowered, and not raised again where the list had an alias, quotes or brackets.

**Fix.** One pass, `system/subscripts.rs`, does both. It follows a list through brackets, casts, aliases, subqueries, `CASE` and `coalesce`.

**Test.** The case, and `script::catalog_keys` in `queries`.

**Cost.** It goes by names, not by scopes. A subscript of a name that one query gives to both kinds of list is refused.
