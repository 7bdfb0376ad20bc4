# feeds/pipe-gives-a-lone-row-the-flags-hour

**Found by** an independent check of the fixes to `load`.

**Showed.** In a pipe, a meter's only 02:00 was the second, and was saved an hour early under `--repeated-hour earlier`.

**Cause.** [The check for lone times](load-gives-a-lone-row-the-flags-hour.md) reads a file ahead, which a pipe does not allow.

**Fix.** The batches from the first lone time on wait in memory until its twin comes, its series turns back, or a batch shows that the night has passed. The night is then judged by a file's rule, and the load stops unless that confirms the flag's hour. Copying the whole pipe to a file had been tried before, and stalled one that stays open.
The cost is that a live pipe's rows wait up to two hours once a year, and that a pipe with a gap in the first hour must be loaded as a file.

**What no fix can cover** is input that ends, or has passed the night, before any series has shown both hours. Its bytes are then those of a complete first hour, which must load, and only the flag says which hour is meant.

**Test.** The case, and `a_repeated_hour_is_the_same_across_batches_in_a_pipe_and_in_a_grown_file` in `end_to_end`.
