# safety/default-spread-over-rows

**Found by.** An independent check of safety.

**Showed.** An `INSERT` of 30,000 rows that left out a column with a default of 60 KB took a node past its memory.

**Cause.** Rows were cut into slices by their count, before their defaults were filled in.

**Fix.** A slice has only as many rows as get 4 MiB of defaults, constant or not.

**Test.** `costly::long_defaults_are_filled_in_a_slice_at_a_time` in `end_to_end`.

**Cost.** None.
