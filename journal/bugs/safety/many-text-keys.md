# safety/many-text-keys

**Showed.** A `GROUP BY` of 100 computed texts, or a `CUBE` of long ones, took a node past its memory.

**Cause.** Slices were sized by their number of values, and each key was bounded only by itself. Spilled pages kept their first and last keys whole in memory, and a sample spelled out a huge key once for each draw.

**Fix.** A slice is sized by the longest texts that all its keys and arguments read, times its grouping sets. What they come to is added up as they are computed, and refused beyond 128 MiB besides the largest. Spilled pages keep only as much of a key as a cut can have.

**Test.** `costly::the_texts_of_many_keys_are_added_up_before_they_are_kept` and `costly::long_keys_leave_memory_when_they_spill` in the `end_to_end` suite.

**Cost.** Groups by long texts are folded in shorter slices. Keys that are far longer than their columns may be refused with 413.
