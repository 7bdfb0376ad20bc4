# sessions/path-that-begins-with-pg-temp-makes-a-lasting-table

**Found by** an independent check of the clients.

lost data · unusual use · D3, P21

**Showed.** After `SET search_path = pg_temp, public`, `CREATE TABLE IF NOT EXISTS totals …; TRUNCATE totals` emptied `public.totals`. In PostgreSQL it makes and empties a temporary table. Release 0.6 has it too.

**Cause.** A session got its temporary schema only if the words of a `CREATE` named it. Until then the path skipped `pg_temp`, like any schema that does not exist.

**Fix.** It also gets the schema at any `CREATE` while its path lists `pg_temp`. It costs nothing.

**Test.** The case.
