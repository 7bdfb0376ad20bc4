# backups/second-run-resets-a-retention

**Showed.** A table's retention was lengthened after its restore had been interrupted. The next run shortened it again, and confirmed rows expired. An independent check of operations found it.

**Cause.** Deferred retentions were set at every run.

**Fix.** They are set only where there is none.

**Test.** The case, and `a_second_run_leaves_a_retention_as_it_has_been_set_since_the_first`.
