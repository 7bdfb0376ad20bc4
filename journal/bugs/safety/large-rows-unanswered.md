# safety/large-rows-unanswered

**Showed.** A node of 256 MiB confirmed a row of 8 MB, and then gave `SELECT *` a 413. So did one of 4 GiB with a row of 66 MB.
Once such a row could go alone, a query was still refused if it had several in hand, from two partitions or from the runs of one sort, or a single one under a `LIMIT`.

**Cause.** A batch may hold a row of 1/16 of `memory_bytes`, but rows in hand get 3/16, and one on its way to a client counted 13 times. A merge held a whole row of each source.
A `LIMIT` gathered its rows in memory and finished them in a sandbox. And a value of over 16 MiB went through a sandbox even to be selected.

**Fix.** A query has one large row in hand at a time.

- A row of over 1 MiB is [spilled by itself](../../../crates/query/src/sort/page.rs), unless memory is plentiful. Merges, on workers and at the gateway, hold its first 32 KiB, and read on only to break a tie.
- A worker sends an empty page before it. The gateway then fetches one such row at a time, and sets it aside. No message has changed, since a page could always be empty.
- Before the row is read back for its client, the query [waits for room](../../../crates/query/src/gateway/stream/reservation.rs), until its timeout. It holds none while it waits.
  A row without arrays or records now counts 4 times, since a long text is written as JSON a slice at a time.
- A `LIMIT` whose rows take over 1/32, or one of them over 1/64, is streamed instead. A `LIMIT` over a stream needs no sandbox, and neither does picking columns.
- Only rows that a query computes are held to 1/16, so a larger one from when the limits were higher is read too.

**Test.** `two_partitions_may_each_send_a_large_row` in `tallyfold-node`, and `a_merge_holds_only_the_beginnings_of_large_rows_and_sorts_by_all_of_them` and
`the_largest_row_of_a_batch_goes_alone` in `tallyfold-query`. On real processes, all rows were read over HTTP and PostgreSQL: in no order, by id, by the large text, under four kinds of `LIMIT`, and by three clients at once.

| `memory_bytes` | nodes | rows | peak of a node with its sandboxes, MiB |
| --- | --- | --- | --- |
| 256 MiB | 4 | 30 of 3 MB | 101 |
| 256 MiB | 1; 6; 12 | 6; 5; 8 of 16.5 MB | 171; 151; 165 |
| 1 GiB | 4 | 4 of 66 MB | 471 |
| 256 MiB, with `max_batch_bytes` of 64 MiB | 4 | 3 of 30 MB | 232 |
| the same | 1 | 2 of 66 MB | 441, and 503 with three clients |

**Cost.** A large row takes one more round trip, and may be written to the gateway's disk. While a client reads one, other queries' groups are shuffled, and their large rows wait.
A `LIMIT` that is streamed after all is scanned again, and sorted in full if it is ordered and over 64. Ordered rows are now decoded when they are asked for, and not one page ahead.

**Left.** As the last line shows, a row far over 1/16 [takes what it needs](../../../docs/guarantees.md#limits), which is about six times its size. To save those two took 345 to 407 MiB.
A query that computes with a large value does so in a sandbox, and is ended if the node's memory runs out.
Several clients that read large rows at once over HTTP can still fill the budget of unread responses. One then gets a 429. Its answer breaks off, visibly, only at a row that is larger than all before it.

**Attack.** An independent check found no wrong answer. On six nodes of 256 MiB it compared rows of 5 bytes to 4 MB, with long common beginnings, under `ORDER BY`, `LIMIT`, `OFFSET`, `DISTINCT ON` and a join,
and killed or paused a replica in the middle. A full spill disk gave an error or a labelled partial answer. A wait for room ended at its timeout, room came back when clients hung up, and no spill file stayed open. It mended three things:

- A replica that took over skipped up to 16 large rows in one step, and held them all. It now skips one: `a_replica_that_takes_over_skips_one_large_row_at_a_time`.
- Of three clients that read rows of 4 MB, one was broken off in three tries of four, since each let go of its room in the budget of responses between rows. A stream now keeps the room of its largest row,
  and the third client gets a 429 before its first: `a_stream_that_has_sent_a_large_row_keeps_its_room_for_the_next`. That room stays taken while smaller rows follow.
- [A repeated column](repeated-column-swells-a-row.md) was in no budget.

It also judged the change to the harness of `tallyfold-sql`, which now sorts a streamed `LIMIT`'s rows as a gateway does, to be as strict as before. The one test that streams still compares them with
an answer that is sorted from unsorted rows, no case or assertion was removed, and four were added. That a gateway does sort them is tested in `tallyfold-node`.

A second check read these three changes, and found no fault. A stream never waits for room while it holds some, and gives it back when it ends or is dropped.

Second sorts and transactions were [mended later](../known/large-row-refused-in-a-transaction.md).

By reading, and not reproduced: a query that holds room for a large row from a `LIMIT` subquery could wait for a sandbox whose holder waits for that room, until its timeout.
