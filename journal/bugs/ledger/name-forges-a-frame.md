# ledger/name-forges-a-frame

**Showed.** A producer's name had the length and checksums of a frame. After a torn write of its batch, the voter exited at every start.

**Cause.** The search for the next frame passed over clients' bytes.

**Fix.** Each file of the log has a random salt in its name, which is mixed into its checksums. The search skips a frame whose length is sound, and a
file of one frame is not searched at all. Old files have no salt and are read once.

**Test.** `a_name_that_looks_like_a_frame_is_not_read_as_one`, in the ledger's suite `cluster`.

**Cost.** The log's files have a new format and new names.
