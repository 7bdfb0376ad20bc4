# txn/search-path-ignored

**Showed.** With `search_path=scratch`, `TRUNCATE readings` emptied `public.readings`.

**Cause.** A fixed setting only warned about another value, and at login not even that. A prefix of its value, such as `pub`, counted as the same.

**Fix.** Every fixed setting refuses a value that would mean something else, at login too. So do `extra_float_digits` below 1, a `timezone` that a user has asked for at login, and an option that cannot be read. `idle_in_transaction_session_timeout` is carried out.

**Test.** `postgres::sessions::a_setting_that_is_not_carried_out_is_refused` in `end_to_end`.

**Cost.** Clients that ask for such a value, for example through `PGTZ` or `PGCLIENTENCODING`, can no longer connect.
