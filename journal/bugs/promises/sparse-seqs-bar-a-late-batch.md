# promises/sparse-seqs-bar-a-late-batch

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · plain use · P6, P9, D6, D30

**Showed.** A plain table's retention was shortened and lengthened. A producer whose seqs are its times sends late batches that it has never sent. All 20 get a 410 without `may_repeat_expired`, which tells it to drop them, in 2 runs of 2. No limit covers such a table.

**Cause.** crates/ledger/src/rules/used_identities.rs:141 keeps eight ranges for each producer, and line 108 takes a joined range for certain.

**Fix.** The refusal now has the reason `may_repeat_expired`, so no sender drops the batch, and its message names a way in. The refusal itself stays, since no bounded record can avoid it.

An expired batch must stay away for good (P33), and a new one must be taken (P9). The two differ only in whether their identity was ever used, and a retention may grow by any amount at any time. So the ledger would need the exact set of all identities that have ever expired. For n seqs among u that takes at least n × log2(u / n) bits, which is 3 bytes a batch for times in microseconds that are ten seconds apart. It would grow for ever in a table whose rows do not. With fewer bits two histories leave the same record, and some batch is new in one and expired in the other. The record must then err, and a refusal is the error that counts nothing twice.

| option | why not |
| --- | --- |
| more than eight ranges a producer | The case would hold with 40. A producer that sends every ten seconds would meet the same refusal after seven minutes. |
| keeping the identity filter's entries of expired batches | That is the unbounded set. A filter of a fixed size fills up, and then refuses everything. |
| keeping them for some time after they expire | The refusal only moves to older batches, and each table with a retention pays. |

A producer that counts upwards has one range, and is never in doubt.

**Test.** The case, which is expected to fail.
