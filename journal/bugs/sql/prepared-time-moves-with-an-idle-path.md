# sql/prepared-time-moves-with-an-idle-path

**Found by** an independent check of [an earlier fix](prepared-time-outlives-a-new-path.md), which had caused it.

**Showed.** A prepared time moved to the present zone when the search path gained a schema that does not exist. PostgreSQL keeps it.

**Cause.** Paths were compared by their listed names.

**Fix.** They are compared by the schemas that exist, without repeats. A session with a path of its own looks at the catalog for each run of a prepared statement.

**Test.** The case.
