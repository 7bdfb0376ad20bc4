# store/hearsay-outvotes-the-right-copy

**Showed.** One holder had a wrong value in a trimmed batch. A second was refilled from it while the third was down. When that came back the two outvoted it, and the right value was on no replica. And two holders that differed and had no third both went on answering.

**Cause.** Every copy had a vote, even one that only repeated another. A difference without a majority was just logged.

**Fix.** Before a shard takes a trimmed batch for which fewer than two witnesses speak, it makes the empty file `hearsay` in its folder (`store/src/witnesses.rs`). From then on its trimmed copies have no vote, in an audit, a repair or a client's fetch. If holders differ and none is outvoted, each keeps its copy, the shard answers no query, and the cluster is not healthy. The file `disputed` carries that over a restart. It ends when two witnesses outvote the rest or all replicas agree.

**Test.** `proofs::a_copy_that_was_taken_on_one_holders_word_does_not_outvote_another` in the stories of ingest, and `it_takes_two_witnesses_to_outvote_one` in `ingest/src/proof.rs`.

**Cost.** The mark is for a whole shard and stays until its folder goes, so a later fault there may end in a dispute where a vote would have mended it. A dispute without a third witness needs an operator. Each side of it stops at its own next audit, so the others may answer for half a minute more. Copies that were taken before this fix have no mark. The reply to a fetch has a new field.
