# One context for a statement

## Problem

A write is many queries: its source, its lookups of keys, `DO UPDATE`, `RETURNING`, the proofs of an `ALTER TABLE`, and
then a commit and retries. Each caller made its own request, and had to pass on what came back. Fifteen bugs were
callers that forgot something: the snapshot, the clock, the deadline, a look back by time, or the tables read.
Three more guessed from a statement's text, or from the place of an error, whether a commit might have taken effect.

## Options

| option | verdict |
| --- | --- |
| Mend each caller | The first fix proposed for one bug missed its sibling in three of three pairs. |
| A new context type beside `QueryRequest` | The request already reaches every place that reads, so this would be a second copy of it. |
| Shared records in the request, and one function that makes inner requests | Chosen. |

`QueryRequest::part` makes each inner request. Clones share a `ReadSet`, which the gateway fills where a run starts and
where the result cache answers, and a `CommitSent`. `started` fixes the deadline. A session merges each statement's reads
into its transaction's, outside the writes that a savepoint restores.

## Guesses that were wrong

- **Pin every write as it is planned.** A pinned query cannot begin again when rows expire or a name changes under it.
  So the first query still chooses the snapshot, and only the later ones are held to it.
- **Pin to the source's snapshot.** Under `as_of` that is in the past, and keys would be looked up there.
- **Count every lookup of keys as a read of the table.** Any two `SERIALIZABLE` inserts into a keyed table would then
  conflict. Keys that are written are checked one by one at the commit, so a lookup counts only once one of them is not.
- **Give the implicit commit the statement's deadline.** A client may pause between Execute and Sync. It gets the time
  that the statement has left instead.
- **Clear `CommitSent` with `CommandComplete`.** libpq reports a request's last result, so a later 57P01 would hide the
  success. It is cleared with `ReadyForQuery`, or when the next statement begins.

## Cost

No format or message changes. A repeated `INSERT` into a keyed table makes one more round trip to the leader.
