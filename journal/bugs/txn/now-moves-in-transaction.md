# txn/now-moves-in-transaction

**Showed.** A transaction archived the rows older than `now() - 1 day` and deleted by the same condition. 20 rows were in neither table.

**Cause.** Every statement read the clock.

**Fix.** `Question::began_micros` is shared by all statements of a transaction, and set by the first. `statement_timestamp()` still moves: the gateway writes its distance from `now()` into the call.

**Test.** `postgres::sessions::now_is_one_instant_throughout_a_transaction` in `end_to_end`.

**Cost.** A new plain view cannot use `statement_timestamp()`. In an older one it means `now()`.
