# safety/no-sandbox-yet-healthy

**Showed.** Three nodes that had run out of file descriptors refused every query with a 429, logged nothing, and were `healthy`.

**Cause.** Only the client heard that a sandbox could not be started.

**Fix.** The node logs it. Its `/v1/cluster` has it as a problem until a sandbox starts, or none has failed to for 15 s. The status of another gateway does not have it.

**Test.** `process::tests::a_pool_says_for_a_while_why_it_cannot_start_a_process` in `tallyfold-sandbox`, and the case of this name.

**Cost.** None.

**Attack.** An independent check found nothing by reading: only a failure to make the socket or the process counts, and neither a cancelled query nor a lack of room in the budget does.
