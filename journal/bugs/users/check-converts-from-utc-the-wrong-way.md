# users/check-converts-from-utc-the-wrong-way

**Found by** an independent check of the first fix.

**Showed.** A `CHECK` took `ts AT TIME ZONE 'UTC' AT TIME ZONE z`, and judged rows by a time that was hours off.

**Cause.** Conditions are planned apart from queries and views.

**Fix.** A new condition is refused like a query.

**Test.** The case, and `scripts/time.slt`.
