# safety/schema-owner-cannot-send-batches

**Showed.** An independent check of tokens got a 403 for a batch and a retraction in a schema that the token owns.

**Cause.** The routes asked for a right on all tables.

**Fix.** Each route that names a table asks for the right on that table.

**Test.** The case, and `the_owner_of_a_schema_may_do_everything_with_its_batches` in `end_to_end`.

**Cost.** None.
