# known/only-witness-is-excused

**Showed.** Of four nodes, two voters were put back, the third had been down, and the only plain worker was paused. A complete answer counted 5 of 20 confirmed batches. An independent check of the documents' limits repeated it.

**Cause.** Restarted voters excused any one silent member, even if no other member was left whose disk is not in doubt.

**Fix.** That member is awaited if it is the only one that does not vote. A voter that the log shows as replaced is still excused; a first version waited for it, and so stopped a sound cluster. Refusals and `problems` name it, and `accept-loss`. To excuse none was the first proposal, but any dead worker would then keep a large cluster down after a power loss.

**Test.** The case, and `forgetting::no_snapshot_lacks_a_batch_whose_only_observer_is_away`, which was an expected failure. Four tests and the case ledger/forgotten-table-passes-for-dropped had expected service without that member. They now demand the wait and its message, accept the loss, and go on as before.

**Cost.** Availability. A cluster with just one member that does not vote, such as one of four nodes, needs the operator if that member stays dead after a power loss.
