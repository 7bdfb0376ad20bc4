# ledger/two-voters-forget-unnoticed

**Showed.** Two voters were put back from older copies while the third lagged. A query counted 5 of 20 batches as complete, and workers that had
followed all 20 deleted the rest.

**Cause.** Only the voters said what the ledger held, and a worker that was ahead merely waited for the numbers to pass its own.

**Fix.** Each life of a leader draws an era, and every replica and worker keeps the newest era and snapshot that it has seen in `witness`. It shows
them when it joins and polls, and is fed only by a state that contains them. Voters that restart together
[ask all members](two-forks-stop-accept-loss.md) before they take part. What a later witness misses is written into the log, which then takes no command and gives no snapshot. A replica
lets no leader cut entries that it has seen committed. After `cluster accept-loss` the witnesses stop, set their data aside at their next start, and take
back the batches that the ledger lists. An entry that no surviving node saw cannot be missed, and a witness that is
[not waited for](late-witness-is-overruled.md) stops the ledger only when it returns. Answers [name an accepted loss](accepted-loss-unnamed.md).
The leader stops the witnesses of an accepted loss before it answers again; one that is [frozen then](frozen-through-accept-loss.md) stops at its next poll.
A worker whose witness is missing or old testifies by its rows, if they are ahead of the ledger when it starts.

**Test.** All of `forgetting`, in the ledger's suite `cluster`.

**Cost.** Two new commands, a field of the state, about 8 bytes in each poll and page of the feed, and a small write for each entry that a node sees,
with one sync a second. After most voters have restarted, the ledger waits up to 3 s for absent members, and
[longer](late-witness-is-overruled.md) if many are absent.
