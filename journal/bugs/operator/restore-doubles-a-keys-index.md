# operator/restore-doubles-a-keys-index

**Showed.** After a restore beside a renamed table, `pg_indexes` had two indexes called `t_pkey`. So it had after a new `CREATE TABLE`.

**Cause.** A primary key keeps its declared name, and only other indexes look for a free one.

**Fix.** The catalog lists the later key as `t_pkey1`, and `ON CONFLICT ON CONSTRAINT` takes both names. To rename it in the ledger would leave the twins that are stored already, and break statements that name it.

**Test.** The case, and `a_key_that_is_restored_beside_its_renamed_table_is_listed_with_a_number`.
