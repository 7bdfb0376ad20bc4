# safety/flush-after-add-column

**Showed.** A batch of 450,000 rows, 250 new columns and a batch of 200 rows took an idle node past 1,280 MiB, also after each restart.

**Cause.** A block gives every row the columns of its widest batch, but batches were weighed by the columns of the first.

**Fix.** When batches are dealt into blocks, each weighs at least its rows times the most columns that any batch of the segment has. That holds in merges too.

**Test.** `memory::neither_a_flush_nor_a_merge_gives_many_narrow_rows_the_columns_of_a_few_wide_ones`, in the store's suite.

**Cost.** A merge reads the head of each block once more. The segment in which a table grew wider has smaller blocks.
