# lineage/producer-name-passes-for-an-origin

**Showed.** A client saved a batch under a name such as `sql-n0-00000000000000ff-2.0~p`. Its row was updated, and the retraction of `p/12` then took that row too (P29).

**Cause.** The engine reads a batch's origin from its producer's name, and only the names of successors were refused to clients.

**Fix.** Every save passes one test, `BatchId::is_reserved`. It refuses the names of statements, of successors, and of recovered and migrated batches. A restore has a route of its own, for administrators, and keeps them all.
`load` is a client that uses one such name, to undo its replacement of half a line. That stays allowed where both the origin and the replaced batch are those of a loaded file.

**Not covered.** A batch that a client has already saved under such a name cannot be told from a statement's. The names that begin with `load~` are a convention of that command, which the nodes cannot tell from another client. They take no row from any other batch: at worst, `load` or a longer retention refuses a batch that it would have saved.

**Test.** The case, and `no_client_takes_a_name_of_the_engine`.
