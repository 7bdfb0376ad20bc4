# safety/schema-owner-takes-a-public-table

**Showed.** An independent check of tokens read and purged `public."sales.2026"` with a token that had only `--schemas sales`.

**Cause.** Ownership went by whatever stands before a name's first point.

**Fix.** While such a name exists, no token owns that schema, which cannot be made either. A name that lies in `public` takes an admin to make.

**Test.** The case, and `the_owner_of_a_schema_has_nothing_in_public` in `end_to_end`.

**Cost.** A table of that name that was dropped without `PURGE` cannot be told from one of a dropped schema, so the owner of a later schema can bring it back within its day.
