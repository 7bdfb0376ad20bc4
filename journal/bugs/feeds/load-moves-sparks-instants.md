# feeds/load-moves-sparks-instants

**Found by** an independent check of the connectors.

**Showed.** `--zone` moved Spark's instants by two hours.

**Cause.** The library reads INT96 as a time without a zone.

**Fix.** INT96 is UTC if the footer names Spark. If no schema explains it, `--zone` needs `--int96`.

**Test.** The case.
