# A lost call holds up a keyed table's erasure

**Showed.** Once in about 300 runs of the simulation, in seed 40000079, an erasure was not done 60 s after the storm, and `waiting_for` was empty. That run left no log and did not recur, so it is tied to this cause only by the same symptom and by the seed's storm, which has one-way cuts of 16 ms and 513 ms.

**Cause.** An erasure ends with the release of its keys' claims, for which the leader asks a holder to search the shard. It made that call once, with a timeout of 30 minutes, and gave up sooner only if the holder fell under suspicion. A cut that lost the request or the reply, and was too short for that, stopped the table's releases and confirmations for those 30 minutes. A search that took longer could never end.

**Fix.** It is a [long call](../../background-work.md), as a fold is: the leader repeats it after 15 s, and the holder lets the repeat join its search. The holder gives up a search that reads no tile for five minutes. No message or rule changes.

**Test.** `an_erasure_outlasts_the_loss_of_a_reply_about_its_keys` in ingest's stories, which shows the same symptom without the fix. There is no case, since TCP loses no single call: a connection that breaks fails all of its calls.
