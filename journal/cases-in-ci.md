# Which cases CI runs

**Problem.** CI ran 19 of 928 cases, and 18 of those were expected to fail. `keys.py` ran in no script, and went stale unnoticed. A rebuild of the keyed path needs both as its guard, within 25 minutes in all, and without failures by chance.

## Measuring

The 892 cases that need no Kafka ran once on a debug build of `b6610b71`, eight at a time, with a limit of 20 s. Builds kept the 32 cores at a load of 50 to 150, which makes a good filter.

| of the first 802, those that held within | cases | wall time | CPU |
| --- | --- | --- | --- |
| 4 s | 273 | 592 s | 278 s |
| 8 s | 417 | 1,426 s | 559 s |
| 15 s | 511 | 2,478 s | 884 s |
| 20 s | 554 | 3,217 s | 1,059 s |

The guess was that CPU would set the limit. It does not: a case takes under 2 s of it, and mostly waits. So the cut is at 15 s under that load, and half as many cases run at once as there are cores.

A script then listed the quick cases that touch a thread, a clock, a timeout, a fault or chance, and a model read those 244. The others were sorted by the helpers that they call.

| left to the nightly run | cases |
| --- | --- |
| over 15 s | 283 |
| a busy machine can miss a deadline: one of under 20 s, a retention or `replace_after_ms` of seconds, or the 1.7 s after which a partial answer gives up on a partition | 73 |
| Kafka, or a browser | 42 |
| a peak of memory | 17 |
| a race, or data that is drawn by chance | 17 |

A case whose sleep or rival only provokes the old bug stays in CI, since a sound engine passes in either order. So does `replicas/excused-holder-cannot-give-its-copies`, which was there before and takes a minute.

The 482 cases that remain held in two further runs, of 174 and 138 s with eight jobs at a load of 55 to 90, and the 14 open bugs among the quick ones showed at the first try. Only the first run of the few that read golden folders is missing, since it lacked those.
Forty steps of `keys.py` took 15 to 40 s for each of the eight shapes, and passed in three runs. It now counts steps and not seconds, so a slow machine does the same work: the logs of two runs were equal byte for byte.

## Where the choice is written

| option | verdict |
| --- | --- |
| A list of the cases that CI runs | A new case would be left out by default, which is how 19 of 928 came about. |
| One list of the slow and racy ones | It is easy to survey, but it rots when a case is renamed, and every change conflicts in it. |
| **A line in the case, with its reason** | Chosen. `grep -r '^# Nightly'` is the list. It also replaces the second column of `open-bugs.txt`. |

An open bug used to have three tries to show itself. Now only one with that line has, and nothing in CI is tried twice.
