# sql/wide-rows-fill-a-sorts-memory

**Found by** an independent check of the fixes of queries.

**Showed.** In 256 MiB, a sort for 66,000 short rows among 530,000 long ones got a 413. It repeated with texts of 2,000 bytes, and not with 1,000.

**Cause.** [Such a sort now sorts all its rows](../queries/sorts-at-the-gateway-cannot-spill.md), and spills whole batches. One batch of 8,192 such rows is larger than the pool, so any full sort of them failed.

**Fix.** A sort of rows of varying width is given batches of at most 2 MiB, and merges 1,024 rows at a time.

**Test.** The case, and `spills::a_sort_spills_rows_of_which_one_usual_batch_would_fill_its_memory` in `sql`.
