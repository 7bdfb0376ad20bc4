# operator/restore-doubles-a-keys-index

**Open.** Only the catalog's listing is affected.

**Showed.** After a restore beside a renamed table, `pg_indexes` had two indexes called `t_pkey`.

**Cause.** A restore keeps the name of a primary key, and looks for a free one only for other indexes.

**Test.** The case.
