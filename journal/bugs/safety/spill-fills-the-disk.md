# safety/spill-fills-the-disk

**Showed.** One sort left 10 MiB of a disk of 400, and a batch got a 503.

**Cause.** Each sandbox had the library's limit of 100 GB, and Arrow's errors of I/O counted as bugs.

**Fix.** While a sandbox works, its node weighs the files of all sandboxes every 20 ms. If they take more than is free, one that has files and is at work is ended with 413. Errors of I/O are `disk`. The files of workers' sorts and shuffles keep to the same rule, and fail with `disk`.

**Test.** `process::tests::a_process_is_ended_if_the_files_of_all_take_more_than_is_free` in `tallyfold-sandbox`, and `spill::tests::spills_leave_half_of_the_free_disk` in `tallyfold-query`.

**Cost.** Sorts may use only half of the free disk.
