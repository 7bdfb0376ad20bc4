# Rolling upgrades

**The problem.** Peers of different releases refused each other, so an upgrade was a full stop. Messages and commands are stored by position, so an older node cannot even skip what it does not know.

## Versions

| option | verdict |
| --- | --- |
| Tagged fields that a reader may skip | A byte or more for each field, where bytes are the main figure. And a replica that skips part of a command parts from the others. Not built. |
| Each pair of peers uses the lower of its two versions | Enough for a message, but a command reaches every replica, also one that is away or has gone back. Not built. |
| **One active version in the ledger, which an operator raises** | Chosen. Until then nothing new is sent or stored, which is also what lets a node go back. |
| The same, raised by itself once all members are upgraded | The last restart would end the way back, just when a bad release begins to show. Not built. |

A member declares its newest version in the `Join` that it sends at each start anyway. That adds an entry only if it differs from the record, so a cluster of one release has none. A hello is four bytes longer, and no other frequent message has changed.

A declaration from a process that has just died may land after that of its successor. Ordering them would take an entry at every start. So `finalize` asks every member again, and refuses if one is silent: it may be on its way back.

An older binary is stopped in three places, since each alone has a gap:

| where | catches |
| --- | --- |
| a marker in the folder | the usual case, even with no peer running |
| the hello, and the closing of open connections | an old or empty disk, and a node that goes back in the moment of finalizing |
| `Join` | a release that has skipped one, on an empty disk |

`Net::call` and the ledger's `submit` refuse what is too new, so a forgotten test of the version is an error for one request and not a replica that cannot read its log.
Nothing guards a new field in an old message, a new error code or a new layout of a file. Only running the benchmark against the last release would show those.

## Stopping

The server used to close idle connections at once, and a client may be sending on one just then. Now the port closes first, each response says `Connection: close`, and only a connection that has stayed idle for a second is closed under its client.
That last race cannot be removed in HTTP/1.1. `Connection: close` begins only once the port is closed, since it makes clients connect anew, and closing a port resets whatever the kernel has accepted.

## Measured

`benchmarks/rolling-upgrade.py`: nine nodes on four cores, 100 batches, 300 dashboards and two scans a second, on a machine with a load of over 100. All nodes are upgraded, the leader and a worker go back and are upgraded again, and after finalizing two nodes try the old binary.

| run | requests | failed | longest | healthy after a start |
| --- | --- | --- | --- | --- |
| the first | 11,447 | **7** | 0.85 s | 1.2 s at most |
| the second, at a load of 225 | 15,191 | **3** | **5.9 s** | 4.0 s at most |
| the next three, in a row, at a load of about 100 | 12,209, 10,981 and 10,777 | none | 1.49, 0.93 and 1.10 s | 1.6, 1.2 and 1.2 s |

The seven were all in the last step: the old binary opened its ports before it looked at the marker, and reset its first clients. It now looks first, and the second run had no reset.
Its three were batches that got "this worker can reach no gateway". A worker that had just started said so if it had not heard of the layout within a second. It now waits for that, as its calls do.
The long waits were of queries, and were not traced. A guess is that a restarted gateway fills its caches by scans, whose low priority gets no core on such a machine.
In the first run that held, the longest waits were of the first clients of a node that had just started. With cores to spare those take 0.4 to 0.8 s.
About ten connections are refused at each restart, as no load balancer is in the way. Those clients have sent nothing, and their second try counts in their time.

The first method id that we chose was taken, and so was the second. Only a node's panic at its start tells.
