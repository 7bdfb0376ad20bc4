# feeds/load-makes-a-twin-in-a-schema

**Found by** an independent check of `load`.

**Showed.** `raw."Readings"`, which a shell passes without its quotes, was not found, and `--create` filled a twin.

**Cause.** A name was tried as written only if it had no point.

**Fix.** Each part is tried as written, and then in lower case.

**Test.** The case.
