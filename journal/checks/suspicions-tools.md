# Suspicions about the tools, saving and drivers

A reading of commit `516628f` left these doubts without a case. This is what came of each.

| the doubt | what came of it |
| --- | --- |
| The Kafka consumer joins the rows of 65,536 records without a bound. | Mended. A cut whose rows pass 256 MiB is halved. A topic of 300 arrays with 3 million wide rows, 2.4 GB in all once decoded, was saved once with a peak of 800 MiB. |
| Dead letters may be doubled after an `ALTER`. | [Mended](../bugs/tools/kafka-dead-letter-lost.md): they are committed with their rows and the offset. |
| A retirement just after another voter's death stops the cluster. | Not seen. In two tries with three voters and a spare, the retirement waited, and batches were saved. |
| A failed read of the ledger's index counts as a table without batches. | Mended. The survey then asks about every partition. While every read of one gateway's index failed, its queries failed with `disk`, and none counted too few rows. Whether that run reached the survey was not seen. |
| The scrubber passes over a segment that it cannot open. | True, and [mended](../bugs/store/unopenable-segment-counts.md). |
| A worker sends its commits to another cluster. | [Mended](../bugs/saving/other-cluster-answers.md). |
| A node with a lower `max_batch_bytes` answers a replay with 413. | Mended. It gets a 409 which says that the batch is saved. |
| A given-up batch that was saved from an offset cannot be sent again. | Mended. The very same rows need not move the offset. Two such batches were given up and sent again: each counted once, the offset stayed, and other rows got a 409. |
| A second try at a batch that has expired since the first is refused. | [Mended](../bugs/history/batch-saved-yet-refused.md): a refusal after a try whose fate is unknown is a 503. With the leader killed and the batch expired between the tries, that was the answer, with and without `from_offset`. |
| A token that may write can move any offset of its table. | True, and meant: a consumer needs just that right, and such a token could as well fill the table with false rows. |
| An empty body of NDJSON takes its identity. | True, and left. It is NDJSON's only way to say that there are no rows, and the receipt says 0. |
| The offset `+05:99` is taken. | True, and [mended](../bugs/saving/offset-of-99-minutes.md). |
| `COPY` has other parsers than `INSERT`. | [Mended](../bugs/txn/copy-differs-from-insert.md). Of 69 odd spellings, no other was saved as another value, and two that `INSERT` takes were refused. A batch rounds half a microsecond up, which must stay, since replays go by it. |
| `INSERT … SELECT` plans twice, and may meet two catalogs. | True, and [mended](../bugs/txn/insert-meets-two-catalogs.md). |
| A lone write is run again after its count has been sent. | Mended. Only a try with the same count may commit. With five rivals between `Execute` and `Sync`, two writes changed as many rows as they had told, and three failed with 40001 and changed none. |
| Too many deletions are reported as an unknown outcome. | [Mended](../bugs/ledger/too-many-deletions-in-doubt.md). |
| A transaction that creates a table and rolls back leaves a hidden one for a day. | [True, and left](suspicions-ledger.md). It costs room in the catalog, and no row or answer. After 60 such transactions with `COPY`, no table was listed or could be undropped, and a new one of that name was empty, also after a restart. |
| `SERIALIZABLE` forgets a query that failed. | [Mended](../bugs/txn/serializable-forgets-failed-read.md). |
| A cursor outlives `ROLLBACK TO`. | [Mended](../bugs/txn/cursor-outlives-rollback.md). |
| `BEGIN; INSERT …; COMMIT; selec 1` in one message commits. | True, and [mended](../bugs/txn/commit-before-syntax-error.md). |
| `DROP MATERIALIZED VIEW` drops a plain view, and `DROP TABLE IF EXISTS` of a view says that it is done. | Mended. Both are errors, and the view stays. |
