# operator/resent-part-gets-other-values

**Found by** an independent check of [the first fix for resent parts](resent-part-loses-a-retyped-column.md).

**Showed.** A given-up part that was sent again got today's defaults where its rows had had others, or NULL. After `USING kwh * 1000` it read 10 beside siblings of 10,000.

**Cause.** The body was read as a new batch, but no record says what a fill had written.

**Fix.** The rows keep the values that they were first saved with. After a fill they get a 409.

**Test.** The case, and `a_resent_part_is_refused_if_it_lacks_the_value_of_a_later_column`.
