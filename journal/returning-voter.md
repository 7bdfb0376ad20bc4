# A voter that returns

Raft assumes that a voter never forgets. In the earlier research, with one voter wiped, one down and one lagging, openraft lost 100
acknowledged records and reported nothing. An old disk looks like a good one to its owner, so every restart must be suspect.

## The rule

It is one function, `judge` in `crates/ledger/src/consensus/returning.rs`. Before it does anything but answer polls, a restarted replica:

1. hears from enough others to meet every quorum it could have been in (both of the other 2; 3 of the other 5), by the voters of the best
   log among them;
2. needs them all to hold one ballot whose owner is among them, and if the owner is silent, moves them to a new ballot of its own;
3. takes that ballot, and the best log as its floor. Below the floor it does not campaign, and votes only for a log that reaches it.

This differs from the first design in two ways. That one always raised the term, at the price of an election for each restart; when the
leader answers, its log already holds all that the former self can have acknowledged, and nothing need be raised. And it caught up before
voting, but after a restart of all there is no leader to catch up from. A floor gives the same protection without one.

## Two holes in the first design

**A candidate that nobody has heard of.** With five voters: R votes for C and loses its disk. It polls the three who have not heard of C,
returns, and helps the old leader to commit an entry. Then one of the three, which lacks the entry, votes for C, and with R's old vote C wins.
Raising the term does not help, as C's may be higher by any amount. Now a candidate asks for each vote twice, the second time only after a quorum has
granted the first, and counts only second answers. It costs one round trip an election. The hole was found by hand; the model confirms it and the cure.

**A leader that sends before it syncs.** openraft does. Such a leader can commit on others' acknowledgements, lose power, and answer a poll
without the entry. Now it sends only what it has synced, which costs one fsync of latency. The model assumes this and does not show the need.

## The model

stateright, calling the real `judge`. Two candidates each campaign once and write one entry. Any request may arrive at any later time or never,
and replies count even after their sender has forgotten. One voter goes back to any earlier disk, or to none. The claim: a leader holds every
entry committed under a lower ballot.

| voters | rule | result | states |
| --- | --- | --- | --- |
| 3, each in turn the one that forgets | whole | holds | 39,000 to 52,000 |
| 4 / 5 / 6; wiped, polls in one step | whole | holds | 41,000 / 230,000 / 1.1 million |
| 4 / 5 / 6; rolled back, polls interleaved | whole | holds | 0.8 / 11 / 81 million |
| 3 | none | loses a commit | |
| 3 | without the floor | loses a commit | |
| 5 | without raising the ballot | loses a commit | |
| 5 | asking for votes once | loses a commit | |

The third row takes minutes and runs with `LEDGER_THOROUGH=1`. It was last run, and all the counts taken, just before the change below; the other rows
are tests. Changes of membership, a second loss, and more than two campaigns are outside the model.

## A livelock that only the real code showed

The storm test (lost, doubled and late messages, power cuts, isolation and lost disks, under load) hung within a hundred seeds in each of its first four runs. A
returning voter that missed the leader's answer took a new ballot; the others, who had a live leader, refused it; and being suspect, it never
told the leader. Now a voter takes a new ballot only after enough others have, and even a suspect refuses a lower one aloud. Since then
2,000 seeds have passed (`LEDGER_SEEDS=0..2000`).

## What it costs

- It holds while **one voter at a time** has lost anything, until that voter has reached its floor.
- With three voters and one down, a voter that restarts waits for the one that is down, and the ledger with it, even if its disk is
  good. With two, each needs the other anyway.
- With six voters and a site down, any other voter may restart or lose its disk.
