# Who votes

An independent check stopped sound clusters in three ways, with no disk harmed:

| story | voters | what happened |
| --- | --- | --- |
| power loss, and one site stays dead | 3 | down, with no word of why; `accept-loss` failed |
| a site is frozen for 70 s, another dies, the first returns | 3 | down: the voters had shrunk to two, and the returning site had no vote |
| a site is dead for two minutes, and one more voter is away for 15 s | 6 | every request waited up to 16 s: the dead still had two votes of six |

Two things were behind them. The documents laid out three voters however many workers there were, and a worker could never become one.
And the rule for dead voters had grown by patches, one for each earlier bug: the dead stood by only if the living were an odd set's bare majority.

## Where further voters come from

| option | verdict |
| --- | --- |
| Document six voters, and have `cluster up` give the role when it grows | It would pass the cases. But every cluster that follows the older documents stays as it is, and a member's roles could not be changed. Not built. |
| Every worker keeps a replica, as a learner | The leader would send the log 600 times. Not built. |
| A promoted worker restarts with the new role | Three workers in three sites would restart at once, just after the founding. Not built. |
| The leader gives a worker the role in the layout, and the worker starts a replica while it runs | Chosen. One new command, which is appended, so older logs replay as before. |

The new replica is empty, and so is the same as one that has lost its disk: nothing new in the protocol. Three details took thought.

- **After a power loss the founders are only half of the voters**, so no leader can tell a promoted worker what it is. It starts its replica if it finds one on its disk, or if a seed lists it among the replicas. The second covers a wiped disk.
- **Raft knows nothing of a plain worker's health.** Pinging candidates from the leader would take a timeout for each of a dead site's 200. The placement controller asks all members anyway, and hands its answer over.
- **A worker that is catching up must not cause the next promotion.** So there are two choices: the goal, in which every living member counts as ready, says whom to promote, and the real one says who votes.

With fewer than three sites nobody is promoted for the sake of sites, since no spread would survive the loss of one. A worker still takes a dead voter's place there.
Nobody is demoted. A spare replica is preferred to a new promotion, so their number is bounded by how many voters were ever dead at once.
A cluster that was laid out with three voters now sends its log to five followers in place of two. The benchmark's clusters had six voters before.

## The rule

It is now a list of shapes, best first, and the first that the living can fill is taken: see `crates/ledger/src/rules/voter_set.rs`.
A dead voter keeps its vote only as the fifth beside four living ones.

| living voters by site; the third site is dead | votes left to it | one more away | a restart | it returns as another site dies |
| --- | --- | --- | --- | --- |
| 2, 2 | 2, as before | stops | fine | fine |
| 2, 2 | **1** | fine | fine | fine; if it has restarted, at the operator's word |
| 2, 1 | 1 | stops | fine | only if the small site dies |
| 2, 1 | **0** | fine | fine | the same |
| 1, 1 | 1 | stops | stops | fine |
| 1, 1 | **0** | stops | fine | at the operator's word |

## The model

`returning/availability.rs` lets nodes fall silent, die and return in any order, and calls the real functions. Once the leader has nothing left to do, any voter must be able to restart,
any one of three living nodes and any one of three living sites may go, and a site of two nodes that returns must be able to stand in for another.

| nodes | 3 | 4 | 5 | 6 | 7 and 8, with `LEDGER_THOROUGH=1` |
| --- | --- | --- | --- | --- | --- |
| states | 80 | 672 | 5,040 | 35,584 | 240,000 and 1.6 million |

It found a mistake in the first list within a second. That put "four and a dead one" before "one in each site", so five nodes with one dead kept two of four living votes in one site, and could not lose it.
The stories and some 600 seeds had passed with that order.

The model of Raft has gained the changes from three to six and from six to five (with `LEDGER_THOROUGH=1`), and the operator's word: a voter that trusts its disk loses no commit if the disk is sound
(3 and 5 voters, and two changes; up to 308,000 states), and does lose one if it is old. So that cannot be automatic.
Three to six holds, in 5.9 and 19 million states. The searches of six to five were stopped unfinished, in a debug build; [earlier ones](returning-voter.md#the-model) held.

## Ending the waits

**A bare majority that has restarted** says after 10 s whom it waits for, and `accept-loss` has it trust its own disks. It asks the members first, so the operator hears of a forgotten entry before giving the word.
The first version refused all requests from then on. Two fault tests showed that this turned a routine restart beside a briefly absent voter into errors, where requests used to wait and succeed.
Requests are now refused only if none of the voters that answer has kept running. Otherwise only the status and the log say it.

Seed 6300017 found that the command could succeed and yet report failure: the election outlasted the caller's patience, and the next try found nothing to accept. A repetition now succeeds.

**One of two voters dies.** Both are in every quorum, so the survivor has every commit, and its partner can commit nothing alone. At the operator's word it appends a change of voters to its own log.
The same argument holds for three of six, but there the other two must also be kept from rejoining the old voters, and that was not built.
With fewer than half, the rest may be serving behind a cut, so the command refuses. The wait then ends when a voter is started, on an empty folder if need be.

On real processes, in a debug build on a busy machine, with the third site as the lost one:

| story | 3 nodes | 4 | 5 | 6 | 9 | 15 |
| --- | --- | --- | --- | --- | --- | --- |
| power loss; one site stays dead | operator | operator | operator | operator | operator | operator |
| power loss; three workers of different partitions stay dead | | | | | | unaided |
| power loss; two workers of one partition, or a site and a worker, stay dead | | | | | | operator |
| a site is dead for 70 s; a voter restarts | unaided | unaided | unaided | unaided | unaided | |
| a site is frozen for 70 s; another dies; the first returns | operator | unaided | unaided | unaided | unaided | |

## A restart for a lease

Seed 4500005 failed, on the code that this page first described. After a spell of slow links, each voter restarts its ledger for half a second to shorten its lease, and in that half second one of three voters was frozen.
The other two count as restarted, so they wait for the third or for the operator, and say so. Nothing is lost, but one fault has stopped the cluster.

A replica that restarts only for its lease now stays sound and keeps its incarnation number, if the log that it reads back has the ballot and the last synced entry that its process remembers.
That is a restart as plain Raft knows it. A disk that has lost anything in that half second fails the comparison, and the replica is suspect as before.
`one_voter_may_fail_just_as_the_others_shorten_their_leases` kills a voter at each quarter second after the links recover, and fails without this.
