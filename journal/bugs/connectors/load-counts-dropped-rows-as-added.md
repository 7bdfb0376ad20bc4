# connectors/load-counts-dropped-rows-as-added

**Showed.** An independent check of the connectors was told that 365 rows were added, where a keyed table had kept 36.

**Cause.** Both tools ignored the receipt's `expired_rows`, and a commit with dead letters had none.

**Fix.** Every reply has it, and both tools count those rows as too old.

**Test.** The case, and `load::altered::rows_that_a_keyed_table_has_left_out_are_counted_and_still_belong_to_their_file` in `end_to_end`, and `an_old_record_takes_no_other_with_it` in the Kafka suite.
