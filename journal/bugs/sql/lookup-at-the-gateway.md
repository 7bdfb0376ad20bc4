# sql/lookup-at-the-gateway

**Showed.** A generated statement met an internal error. It had `((SELECT …) IN (SELECT …)) IS TRUE` as the value that another `IN` sought in a join.

**Cause.** The inner `IN` became a lookup in a small side. It read no column, so it moved into the outer subquery, which ran at the gateway, where there are no small sides.

**Fix.** A lookup that is run without its side is refused as a subquery that is not supported.

**Test.** `script::meaning` in the node's `queries` suite.

**Cost.** The form is still not answered.
