# safety/token-sees-its-namesakes-statements

**Found by.** A lead of an independent check of the clients.

**Showed.** A new token with a revoked one's name saw that one's sessions and logged statements (D73).

**Cause.** A viewer was told from others only by its name.

**Fix.** Sessions, statements and rows of the log keep their token's digest, and from version 11 on a viewer sends its own. The log's file has the digests after its rows, where an earlier release passes over them. Rows that such a release has logged still go by name.

**Test.** The case, and `a_token_sees_no_statement_of_an_earlier_one_with_its_name` in `end_to_end`.
