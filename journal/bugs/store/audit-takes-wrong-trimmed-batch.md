# store/audit-takes-wrong-trimmed-batch

**Showed.** One of three replicas had a wrong value in a batch that an erasure had trimmed. A second was audited while the third was down. It gave up its right copy and fetched the wrong one, and when the third came back those two outvoted it. The right value was then on no replica. And a replica that could reach no other during its own audit kept its wrong value for the rest of its life.

**Cause.** A trimmed batch has no digest. The audit refuted it as soon as one other holder differed, and passed it for good if none answered.

**Fix.** The audit refutes such a batch only if two other holders agree against it, or one has a copy that the digest proves. If it is neither confirmed nor outvoted it is kept, and its segment is audited again in each round. A difference is logged as a warning.

**Test.** `a_trimmed_batch_is_not_given_up_on_the_word_of_one_other_holder` and `an_audit_that_nobody_could_confirm_is_repeated`, in `proofs` of the stories of ingest. There is no case, since a running node refutes a forged segment by its hash.

**Cost.** While no other holder confirms them, segments with trimmed batches are decoded again and again, with at most a twentieth of a core. Two holders that differ and have no third [stop answering](hearsay-outvotes-the-right-copy.md).
