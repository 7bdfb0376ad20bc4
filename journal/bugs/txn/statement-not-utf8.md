# txn/statement-not-utf8

**Showed.** 'Möller' and 'Müller' in Latin-1 were both saved with a replacement character.

**Cause.** The library that decodes messages replaces bad bytes, and another `client_encoding` was accepted.

**Fix.** The texts of `Query`, `Parse` and `Bind` are checked first, and fail with 22021. Another encoding is refused.

**Test.** `postgres::sessions::a_statement_that_is_not_utf8_is_refused` in `end_to_end`.

**Cost.** None.
