# A batch that was alone was refused for ever

**Found by** the end-to-end tests. No release had it.

**Showed.** With a small `upload_budget_bytes`, an idle gateway answered 429 to a batch of one row.

**Cause.** A batch is counted again for what it grows to when it is unpacked. That could be half of the budget, though its admission had taken all of it.

**Fix.** The growth counts for at most half of what the batch's own admission has left.

**Test.** `bad_input::a_full_gateway_says_429_and_recovers`.
