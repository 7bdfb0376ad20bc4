# promises/restored-load-calls-late-rows-too-old

**Found by** an independent check of the promises.

**Showed.** After a restore, a file that had been refused was called too old, with exit code 0.

**Cause.** A restored table begins with an old watermark, and with the refused load's marks before its first alteration.

**Fix.** A mark counts only if the retention of its time was itself too short for the rows. So after a restore, a file whose rows did expire under an earlier retention stops too, and needs `--skip-expired`.

**Test.** The case, and `load::expired::a_restored_mark_does_not_make_refused_rows_too_old` in `end_to_end`.
