# record/nested-calls-take-exponential-time

**Found by** an independent check of clients' records.

**Showed.** 32 nested calls of `replace` took a core until the timeout. Each level doubled the time.

**Cause.** In the parser's dialect of PostgreSQL an argument's name may be any expression, so each argument was parsed once in search of `=>`, and then again.

**Fix.** Statements are parsed in a dialect that differs only in that such a name is a plain name. It must follow the library's when that is upgraded. A `coalesce` or `nullif` around another of its kind also doubled the typed expression, and now goes on with the same `CASE`. The two in turn still double it, and are refused as too large beyond about a dozen levels.

**Test.** The case, and `deeply_nested_calls_are_answered`.

Two tests in `greed.rs` had used this bug as their endless planning. They now have a constant folded that takes many minutes, with the same demands.
