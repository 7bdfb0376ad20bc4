# safety/replay-too-large-after-add-column

**Showed.** After `ADD COLUMN`, the replay of a saved batch got a 413, which tells a producer to split it and so to save it twice.

**Cause.** Each row was charged for all the present columns before the identity was looked up.

**Fix.** A body that unpacks to too much under a taken identity is read with the columns that the batch was saved with. If it is still too large it gets a 409, and so does a body over `max_batch_bytes`, which another node may have taken.

**Test.** `resending::a_replay_is_not_too_large_for_the_columns_that_were_added_since` in the ingest crate's `stories`, and `bad_input::a_body_that_is_too_large_is_not_to_be_split_if_its_identity_is_saved` in `end_to_end`.

**Cost.** None.
