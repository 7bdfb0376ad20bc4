# users/identity-is-listed-as-serial

**Showed.** An independent check with a data team's tools saw Alembic's autogenerate die on a model with an `Identity()` column.

**Cause.** An identity was kept as a serial column, and so listed with a default of `nextval`.

**Fix.** The declaration remembers it, and `pg_attribute` and `information_schema.columns` say so. SQLAlchemy would then reflect a column without any numbering, since it reads an identity's options from `pg_sequence` as JSON. So that subquery is answered too.

**Test.** The case, and `the_catalog_tells_an_identity_from_a_serial` in `end_to_end`.

**Cost.** It needs version 11. Columns from before stay listed as serial.
