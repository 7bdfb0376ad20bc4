# connectors/load-miscounts-a-keyed-batch

**Showed.** An independent check of the connectors loaded an export that began before a keyed table's retention. The same file was then refused, and its copy undid a correction.

**Cause.** `load` took a batch's end in the file from the listed rows, which are only those that were kept.

**Fix.** A listing of identities has `sent_rows`, from the count that each part already records.

**Test.** The case, and `load::altered::rows_that_a_keyed_table_has_left_out_are_counted_and_still_belong_to_their_file` in `end_to_end`.
