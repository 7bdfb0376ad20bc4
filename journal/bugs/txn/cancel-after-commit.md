# txn/cancel-after-commit

**Showed.** A cancel that came as `COMMIT` ended gave 57014, and the rows were saved.

**Cause.** The cancel was looked at again before the tag of a result without rows was sent.

**Fix.** Such a tag is sent at once, and a commit that has succeeded forgets the cancel.

**Test.** `rows::tests::a_cancel_does_not_fail_a_statement_that_has_committed` in `tallyfold-postgres`.

**Cost.** None.
