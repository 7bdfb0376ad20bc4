# saving/two-replicas-stop-saving

**Showed.** With two workers of one partition dead, and ten others sound, a third of a keyed table's batches were refused for up to 69 s. Every batch with one key of that partition was.

**Cause.** The controller waited `replace_after_ms` for a silent worker, also when its partition had no quorum left.

**Fix.** The sender of such a batch raises an alarm, the leader surveys at once, and one silent replica is replaced. The batch goes on under the new epoch. In one run no batch had an error, and the longest took 0.9 s.
The other silent replica is still waited for. So are both if no keyed batch needs them, since a copy of a partition is dear, and for 30 s after most workers were silent, since the last of a restart are about to come.

**Test.** `keys/alarms.rs` among the ingest stories, and the benchmark `two-replicas-stop-saving.py`.
