# tools/verify-takes-partial

**Showed.** A count of 0 over a table with rows passed, if the answer listed all batches as missing, though no partial answer had been asked for. An answer of another snapshot than `--snapshot` would have passed too.

**Cause.** What to recompute was taken from the answer alone.

**Fix.** Both are errors.

**Test.** `verify::an_answer_to_another_question_is_not_verified`, end to end.

**Cost.** None.
