# safety/library-panics-are-logged

**Showed.** Of 5,000 Arrow and Parquet bodies with one byte changed, 84 left a panic in the gateway's log, which P45 rules out.

**Fix.** See [known/malformed-bodies-panic](../known/malformed-bodies-panic.md). A hook that kept the panics out of the log would only have hidden them, and a true bug of the checker with them.
