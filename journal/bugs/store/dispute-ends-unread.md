# store/dispute-ends-unread

**Showed.** A replica with a wrong value was [in dispute](hearsay-outvotes-the-right-copy.md). For a few seconds it could not read that file, and then it answered with the value.

**Cause.** A dispute ended unless the last audit had named its batch. An audit that could not read its file ended as if it had seen all, and a file that was set aside had none.

**Fix.** Such an audit fails and is repeated. A dispute ends only after a round without a failure, and while the shard holds all that may have been trimmed. One from an earlier life lasts until such a round too, so the first audit no longer deals with it.

**Test.** `proofs::a_dispute_does_not_end_because_its_segment_could_not_be_read` in the stories of ingest. A copy in the log that cannot be read fails the audit too, but no story could show that this is needed.

An independent check read the fix for a dispute that never ends though the shard is whole and its holders agree, and found none. It ran no story of its own with a dispute.

**Cost.** A replica that restarts in a dispute answers half a minute later at best. A damaged old segment holds a first audit up for two seconds.
