# A thread for consensus

## The problem

Raft ran on the threads for sockets, among the tasks that parse, plan and answer queries. No one of those is long, but under a flood a timer or a message waits for hundreds of them. The leader then [seemed slow](slow-and-cut-off-nodes.md) and handed over, or [seemed lost](leader-loss.md).
Twenty clients with `as_of` did that to an idle leader, and 64 to its successor. Where all voters are gateways, handing over only moves the trouble. An overloaded run of the full scale had 31 elections.

## Options

| option | verdict |
| --- | --- |
| Move only Raft's tasks to a thread | Not enough. Its messages are read and written by the connections' tasks, and the kernel's news of a socket is fetched by the runtime that the socket is registered with. A follower's ping would still wait in the flood. |
| That, with connections of its own | Not built. The word of a commit, the answer to a tick and the hubs' patches share packets today, and a second connection would end that. It also needs a new greeting, and so a cluster version. |
| Move all connections between nodes there | Not built. A gateway has 200 to 333 of them, so the flood would be back on that thread, and each call to a worker would change threads twice. |
| **Move the connections between two replicas of the ledger there** | Chosen. Nothing on the wire changes, and a plain worker starts no thread. |
| Raise the limits on a leader's lag and silence | A real failure would take as much longer to mend. |

The thread runs Raft, the ticks, the probes of reach, and those connections. It has its own threads for the disk. A request that arrives there and is not consensus goes on to the threads for sockets.
A connection moves when both its ends are known to be replicas, with its open calls, since a worker may be promoted at any time. To close it and dial again would have failed the call by which a follower watches its leader.

The ticks had to move too. A flooded leader no longer hands over, so the other gateways' commits and reads must not wait in its flood. So did `Hello`: a leader that fails to answer it is taken to be out of a gateway's reach, which also ends in a hand-over.

There are now two measures of lateness. The leader is judged by that of an idle thread, which a stopped or throttled process delays and a flood does not. At first it was the thread for consensus, which [leading makes late](bugs/ledger/each-leader-hands-over.md). Workers still choose their gateway by that of the threads for sockets, and `problems` names it.

The hub of shared partials may be the leader. That no longer bears on elections, and a hub that moved with each election would have all its subscribers gather their partials anew.

## Places

Lookups and all other statements each have 256 places to run, and 1,024 to wait. A statement waits if there is no leader, or once it has found a partition out of reach. For two seconds after that, any other that needs the partition joins the waiting ones before its first try, since a try at frozen nodes takes up to 1.5 s.
Waiting ones try again every 100 ms, and less often once they are more than 256, so their tries cost no more than before.
To hold no place at all was rejected, since nothing else bounds the memory and the tries of the pile that grows in an outage.

## What it does not cover

A flood that uses up a container's quota of CPU stops all its threads, so that leader is really slow, and hands over. A new connection is still accepted and greeted on the threads for sockets.
