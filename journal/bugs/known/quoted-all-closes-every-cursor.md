# known/quoted-all-closes-every-cursor

**Found by** the list of known issues.

**Showed.** `CLOSE "all"` closed every cursor, and `DEALLOCATE "all"` dropped every prepared statement.

**Cause.** A session matches its own commands by their words, which have lost their quotes.

**Fix.** Both ask whether the last word was quoted, as `SET … = "default"` did already. It costs nothing for other statements.

**Test.** The case, and `all_in_quotes_is_a_name` in `end_to_end`.
