# A voter that returns

Raft assumes that a voter never forgets. In the earlier research, with one voter wiped, one down and one lagging, openraft lost 100
acknowledged records and reported nothing. An old disk looks like a good one to its owner, so every restart must be suspect.

## The rule

It is one function, `judge` in `crates/ledger/src/consensus/returning.rs`. Before it does anything but answer polls, a restarted replica:

1. hears from enough others to meet every quorum it could have been in (both of the other 2; 3 of the other 5), by the voters of the best
   log among them;
2. needs them all to hold one ballot whose owner is among them, and if the owner is silent, moves them to a new ballot of its own;
3. takes that ballot, and the best log among the voters as its floor. Below the floor it does not campaign, and votes only for a log that reaches it.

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

## When the voters change

The voter may have forgotten who the voters are, too. A change [always goes through a joint membership](../crates/ledger/src/consensus/voters.rs), so new voters
count alone only once a majority of the old ones holds the change. Enough of the old ones therefore include one whose log names the new, and the same step leads on through any
number of changes. We had believed that the library saw to this, and [it did not](bugs-found.md#by-one-seed-in-ten-thousand). A second look found three more mistakes:

- **It waited for voters that were gone** (by reading, then a test). A report named the last committed voters as well, and after a restart that is the joint membership until a checkpoint says
  otherwise. Three healthy voters that had replaced a dead one never came back from a power loss. A report now names only the log's last membership; the model shows that to be enough.
- **Its floor could be out of everyone's reach** (seed 1000918). A leader that has given up its seat may hold the best log, and can never lead again. After a power loss all voters waited to reach it.
  Replicas without a seat are now left out unless the others do not suffice, so such a leader counts as silent and is shut out. It also hands over within 3 s; the library would let it lead on.
- **A sole voter has no witness** (by reading, then a test). Restored to when it was alone, it believed its own disk at once and answered without what the grown cluster had saved. It now asks its seeds, hears out all who answer,
  and waits if one of them holds an entry of its own writing that it lacks. That makes a wiped disk safe. An old disk is still believed if nobody answers, and the model shows that loss. To wait for the seeds
  would close the hole, but would stop for good a cluster that has shrunk to one and still lists them. It [now waits](bugs/ledger/sole-voter-backup-serves-alone.md) for all but those that have left, and [listens for the others](bugs/ledger/sole-voter-with-its-old-seeds.md).

## The model

stateright, calling the real `judge`. Two candidates each campaign once and write one entry. Where voters change, either may write the joint membership and either the final one. Any request may arrive at any later time or never,
and replies count even after their sender has forgotten. One voter goes back to any earlier disk, or to none. The claim: a leader holds every
entry committed under a lower ballot, and so does whoever could win a further election.

| voters | the disk, and polls | rule | result | states |
| --- | --- | --- | --- | --- |
| 3, each in turn the one that forgets | rolled back, interleaved | whole | holds | 43,000 to 57,000 |
| 4 / 5 / 6 | wiped, in one step | whole | holds | 41,000 / 230,000 / 1.1 million |
| 4 / 5 / 6 † | rolled back, interleaved | whole | holds | 0.9 / 13 / 89 million |
| 2 to 3, 3 to 2 \* | rolled back, interleaved | whole | holds | up to 340,000 |
| one of 3 replaced, 4 to 3 \* | rolled back, in one step | whole | holds | up to 610,000 |
| 3 to 5, 5 to 3 \* | wiped, in one step | whole | holds | up to 4.7 million |
| 3 to 6 / 6 to 5 ‡ | wiped, in one step | whole | holds | 5.9 / 7.5 to 22 million |
| 1 to 3, and the first forgets | wiped / rolled back | whole | holds / **loses a commit** | |
| 3, and 4 to 3 | wiped | none | loses a commit | |
| 3 | wiped | without the floor | loses a commit | |
| 5 | wiped | without raising the ballot | loses a commit | |
| 5 | wiped | asking for votes once | loses a commit | |
| 4 to 3, 6 to 5 ‡ | wiped | without the joint membership | loses a commit | |

\* With every choice of who campaigns and who forgets, 105 searches in all. They run with `LEDGER_THOROUGH=1`, and took nine minutes when optimized; the tests have a few of each kind up to four replicas.
† Also with that setting. ‡ Once, by hand, and for some choices only.

A second loss, a second change, more than two campaigns, and the transfer of a whole state are outside the model, and it says nothing of whether service returns.
For those there are [stories](../crates/ledger/tests/cluster/reconfiguration.rs) and [the simulation](fault-tests.md#changes-of-voters).

## When several forget together

The rule alone is not enough then. So a voter returns at once only if voters that have kept running meet every quorum by themselves. Otherwise it first
[asks the witnesses](bugs/ledger/two-forks-stop-accept-loss.md). [A second model](../crates/ledger/src/consensus/returning/amnesia.rs) calls the real functions for both.
It has one committed entry and no ballots. Any voters lose the entry, together and as often as they like, and any members are silent in any poll.

| who still knows of the entry | voters | rule | result |
| --- | --- | --- | --- |
| any two replicas of a partition | 3 of 3, 4 or 6 nodes; with `LEDGER_THOROUGH=1`, 3 of 9, 5 of 6 and 6 of 7 | whole | holds |
| the two other members, in two sites | 3 of 5 | whole | holds |
| the same | 3 of 5 | any voter vouches, or the wait has a limit | loses it |
| the only other member | 3 of 4 | whole | [loses it](bugs/ledger/late-witness-is-overruled.md), if that one is silent |

## A livelock that only the real code showed

The storm test (lost, doubled and late messages, power cuts, isolation and lost disks, under load) hung within a hundred seeds in each of its first four runs. A
returning voter that missed the leader's answer took a new ballot; the others, who had a live leader, refused it; and being suspect, it never
told the leader. Now a voter takes a new ballot only after enough others have, and even a suspect refuses a lower one aloud. Since then
2,000 seeds have passed (`LEDGER_SEEDS=0..2000`).

## What it costs

- By itself it holds while **one voter at a time** has lost anything, until that voter has reached its floor.
- A former voter that comes back with an empty disk counts as such a one: a voter that has forgotten the change may ask it.
- With three voters and one down, a voter that restarts waits for the one that is down, and the ledger with it, even if its disk is
  good, until an [operator ends that](who-votes.md#ending-the-waits). With two, each needs the other anyway.
- With six voters and a site down, any other voter may restart or lose its disk.
