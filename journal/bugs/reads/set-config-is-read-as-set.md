# reads/set-config-is-read-as-set

**Found by** an independent comparison of reads with PostgreSQL.

**Showed.** `set_config('search_path', 'North, public', false)` did not fold the name, `current_user` was set as that word, and the texts `'null'` and `'default'` reset a setting.

**Cause.** The call was handed to `SET` as words that had lost their quotes.

**Fix.** Its value is read as a connection's option is: as a text in which no word is a keyword. A quoted `'default'` after `SET` is a text too. Anything but a text, a parameter or NULL is refused, which is all that it costs.

**Test.** The case, and `only_an_unquoted_word_is_a_keyword` in `postgres/src/settings.rs`.
