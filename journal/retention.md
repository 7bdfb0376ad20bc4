# Retention

`retention` was accepted and had no effect, which an independent check noticed. It has to free the workers' disks and the
ledger's records (86 million a day at full size), and no answer may become a blend of before and after.

## What expires

A table has a **floor**, a time that only a ledger record raises. A batch whose newest time is below it has expired, whole.
Expiring single rows would have made the floor a filter on every query, and cheaper for caches. But an answer must be the fold of
the batches that its snapshot lists, and half a batch can be neither listed nor checked against its digest.

The floor rises in steps of at most a 24th of the retention: a second for 10 seconds, an hour for a day, a day for 35 days. The
first plan was an hour for 35 days. But each step empties the table's caches, and the ledger keeps a tally for each step of each
shard (below): 840 instead of 35. The price is up to 3% more disk.

## Clocks

This is the only place where a clock can destroy data.

| rule | fails when |
| --- | --- |
| the leader's clock | one clock jumps |
| a majority's clocks | a time server misleads all; or there is one node |
| the data's newest time | one row is from 2099; and an idle table never expires |
| the earlier of a majority's clocks, and the later of the data's newest time and the time seen to pass | most clocks *and* a row are ahead; an `ALTER` vouches for the clocks; restarts lose the time seen |
| **the ledger's own time, and no later than most clocks** | every voter's machine is down: it is then late, never early |

The ledger's time is a voter's uptime plus an offset, which the log gives once to each boot. An offset that was renewed at each reading would add up
the errors of all round trips. Only the first reading trusts wall clocks. After an outage of all voters the time could catch up at twice the pace,
but a clock that stays wrong would then eat a table in one retention; so it waits for an operator. That word moves only the time that retention compares with rows.
Grace periods and erasures measure spans, and go by a steady time that nobody can set.

A table has a *limit* beside its floor. The limit follows the retention both ways and refuses new batches. The floor only rises, since stores and epochs
rely on that, and so it rises no further than just past the batches that have expired.

## The ledger

Applying a step must not read a day's records, so batches are tallied on arrival by the step that will take them, and a step
subtracts tallies. Readers skip records below the floor, and a checkpoint deletes them; one is now made within two seconds of an
expiry or a `DROP`, even on an idle cluster.

An identity is free again once its batch has expired. The first thought, to overwrite its key in the index, would have broken the
rule that records never change: a replica that replays its log after a crash would find the later record in place of the earlier,
take a duplicate for new, and disagree with the others. So the record's place is part of the key, and a look-up is a short range scan.

## Workers need no word about floors

The batches under a higher floor are a subset of those under a lower. A piece already names how many batches its partition has, so
equal counts mean equal sets: a worker that is behind waits, and one that is ahead refuses. No message grew. The gateway looks at
the floor after each read of the ledger, and begins the question again if it has risen.

A segment is deleted when all its batches have expired, and written anew when half have. A rollup keeps its buckets above the
floor and scans the rest as an edge. Only one that has no bucket of the time column,
or has seen a row without a time, is built again.

## What the simulation found

In every other seed a table with a retention of three seconds is saved to and asked throughout the storm. Seed 109 counted 12
distinct meters where there were 11. I had taken a worker's lexicon for harmless if it remembered expired values. But a gateway
had taken its census from a replica that never saw the expired batch; when the value came back, another replica did not think it
new, and two partitions each counted it as private. Lexicons now keep their numbers, and find out again what is held under each floor.
(They have since become key dictionaries, which [forget keys without a rescan](summaries-on-disk.md#forgetting-keys-without-a-rescan).)

## Not done

- A look back is refused if the question overlaps the times of any batch that has expired, from a shard that held some then. A
  snapshot that fell between two sets of expired batches is refused although nothing of it is lost.
- A look back to before the commit of the last batch to expire counts that shard's records one by one.
- A fold that begins to read after the next step fails, so with a retention of seconds a question that takes longer than a step
  may never end.
- Batches scattered over the far future cost the ledger a tally each, in memory, until their time comes.
- Up to 64 KB of a shard's log, and under half of a segment, may be expired rows that wait for a rewrite. The ledger's index
  gives its disk back when fjall compacts. Retention is for space, and is no proof of erasure.
