# promises/load-counts-a-leading-total

**Found by** an independent check of the promises.

**Showed.** A first row `Total consumption` was counted with the rows below it.

**Cause.** A row was compared only with the sum above it.

**Fix.** Before a new file is claimed, its first row is judged as if it stood last in its first batch. In a longer file it need only exceed that batch's sum. That batch is parsed once more. A short total with no label is still saved.

**Test.** The case, and `load::exports::a_total_is_not_saved_as_a_reading` in `end_to_end`.
