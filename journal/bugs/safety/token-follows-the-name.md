# safety/token-follows-the-name

**Showed.** A table was renamed to a name that a token listed, and that token read it.

**Cause.** Tokens go by names.

**Fix.** A commit refuses a rename that would bring a table within reach of a token for which it was not. The tables of a restore, and those that the same transaction has created, are new tables of that name, and pass.

**Test.** `scopes::a_rename_brings_no_table_within_reach_of_a_token` in `end_to_end`.

**Cost.** To reload a table by renaming another, the tokens that list the one must list the other.
