# clients/asked-search-path-keeps-its-case

**Found by.** An independent check of the clients.

**Showed.** A client connected with `search_path=Staging,public`, and its `TRUNCATE t` emptied `public.t`. PostgreSQL takes `staging.t` (P21, D3).

**Cause.** The words of a `SET` are folded to lower case as they are read. A greeting's value came as one word, as if it had been quoted.

**Fix.** The names in a greeting's path are folded unless they are quoted. `SET search_path = 'a, b'` still names two schemas, where PostgreSQL sees one.

**Test.** The case, and `only_a_quoted_schema_in_a_greeting_keeps_its_case` in `postgres`.

**Cost.** A client that names a schema with capitals when it connects must quote it, as in PostgreSQL.
