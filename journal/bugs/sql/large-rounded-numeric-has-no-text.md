# sql/large-rounded-numeric-has-no-text

**Found by** an independent check of the fixes of queries.

**Showed.** `round(variance(wh), 16)::text` overflowed from 1e22.

**Cause.** [Its zeros](rounded-mean-loses-its-zeros.md) came from a decimal of 38 digits.

**Fix.** A larger value has its plain text again. A function that pads it would need a new version of the cluster.

**Test.** The case, and `scripts/subqueries.slt` in the node's `queries`.
