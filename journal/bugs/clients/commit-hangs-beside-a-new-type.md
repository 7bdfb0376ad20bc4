# clients/commit-hangs-beside-a-new-type

**Found by.** An independent check.

**Showed.** A `COMMIT` just after a rival's change of a type waited out its timeout, and got 58000.

**Cause.** Its check named columns by the gateway's stale catalog, and was then planned under the new one.

**Fix.** The check is planned as a part of a statement, and so fails with 40001 once its names have passed.

**Test.** `removals::a_commit_beside_a_new_type_fails_at_once` in `queries`.

**Cost.** None.
