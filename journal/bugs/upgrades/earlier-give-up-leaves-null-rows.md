# upgrades/earlier-give-up-leaves-null-rows

**Found by** an independent check. Its lines of code are those of release 0.6.

wrong answer · several faults · P61, P49, D1, P65

**Showed.** In 0.5 a keyed table's column is retyped, and the rewritten batches are lost and given up. After the upgrade and `finalize`, the four older rows still count, with NULL in a `NOT NULL` column. Sending their batches again is a duplicate, and mends nothing. The case needs `EARLIER`.

**Cause.** crates/ledger/src/sealing/predecessors.rs:54 seeks predecessors only for a loss that is still to be given up. Nothing looks at losses that 0.5 recorded.

**Fix.** It is open, and one attempt has been undone.

Commit `61aea5ce` had the reader take all rows from before a lost rewrite for superseded, and had a backup leave them out. That changed no file, and the case held. But only those two knew of it. The resolver still let a hidden row outrank a later one with a lower version, so [a confirmed `INSERT` was invisible](hidden-predecessor-swallows-an-insert.md), and [`verify` still counted the rows](verify-counts-hidden-predecessors.md). A swallowed write is worse than an old row with a NULL, which its user can see and replace. It was a wrong guess that every use of a row goes through the reader.

The other options were weighed by reading, and not built. Each means of removal that everything heeds already also destroys the rows, which are the last copy of their values.

| option | verdict |
| --- | --- |
| give the predecessors up at the upgrade | It deletes the last copy of rows that the operator could read the day before. |
| retract, delete or truncate them at the upgrade | An erasure follows, with the same effect. |
| supersede them by new rows | No record has the `USING` or the default that filled the column, so their values are unknown. The same rules out that a resent batch takes its successor's place. |
| list them for `give-up --predecessors` | Answers stay wrong until somebody acts. |
| treat the rewrite as a `TRUNCATE` in the store | The resolver would then mark no predecessor, and backups go by those marks. |
| teach the resolver and `verify` the reader's rule too | It is a further kind of removal in each of them. The lists of superseded rows that are stored already would have to be made anew, alike on all replicas, during a rolling upgrade. |

**Test.** The case, which is expected to fail. The two cases above must hold with any later fix.
