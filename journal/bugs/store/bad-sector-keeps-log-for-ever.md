# store/bad-sector-keeps-log-for-ever

**Showed.** In a story, by an independent check of [a fix](unopenable-log-stops-start.md). One sector of a log file could never be read, though all its batches were held again. The file stayed set aside for ever, so no erasure of its table would have been done.

**Cause.** Each try read the sound part of the file again, and took in the copies that had since been flushed or fenced. That fix keeps a file while no entry claims a copy which it has given late, and now there always was one.

**Fix.** A file gives each copy late only once, unless its batch is lacking.

**Test.** `doubts::a_log_file_with_a_bad_sector_goes_in_the_end_though_its_other_copies_can_be_read`, in the store's suite.

**Attack.** An independent check had the reads of uncommitted copies fail more than once, and found [one new bug](copy-given-back-only-once.md).

**Cost.** None.
