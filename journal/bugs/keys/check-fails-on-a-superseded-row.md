# keys/check-fails-on-a-superseded-row

**Showed.** An independent check of [that fix](retraction-revives-forbidden-row.md) could not add `CHECK (v::int > 0)` after `'n/a'` had been corrected. No release had this.

**Cause.** The search among superseded rows passed on its error.

**Fix.** A row on which the check cannot be computed counts as one that breaks it.

**Test.** The case, and `corrections::no_retraction_revives_a_forbidden_row` in the node's `queries`.
