# record/session-begun-in-an-outage-loses-rewritten-rows

**Found by** an independent check of the core.

**Showed.** A session's first answer was partial, and counted 2 rows. The missing partition returned, an `UPDATE` moved those rows there, and it left again. The session asked about another table, and its next partial count was 0 (P24).

**Cause.** For a partition that it had never covered, [rewrites were looked for](session-loses-rewritten-rows.md) only after the session's newest snapshot. An answer about another table moved that past the `UPDATE`.

**Fix.** Such a session also carries its first snapshot, in a form that older gateways accept.

**Test.** The case, and `a_partition_that_was_never_covered_is_unseen_since_the_first_answer` in `query`.
