# disks/voters-without-a-reserve-stop-the-ledger

**Found by** an independent check of full disks. Its lines of code are those of release 0.6.

crash or hang · several faults · P44, P48

**Showed.** One partition's three workers have disks of 16 MiB, which fill. Three others have room. No batch is saved in 70 s, in 2 runs of 3, and a `retire` finds no majority of the ledger. It holds with disks of 96 MiB, and on bb7305f1 in 2 runs of 2.

**Cause.** The three workers were half of the six voters, and the choice of voters knew nothing of disks. A disk with under twice the reserve free holds no ballast, so all three replicas stopped at once when another program filled them. No vote can move without a majority.

**Fix.** From version 13 on each replica tells the survey whether it has its reserve. One without it votes only if the others can fill no shape that survives as much, and a worker with too little space is not promoted.
A voter that has had to let go of its ballast thus loses its vote while it can still write. A new leader waits up to 5 s for a survey before it moves votes. The main job sends the same bytes, since the field takes none while it is false.

**Test.** The case, and `a_member_without_its_reserve_votes_only_if_the_others_are_too_few` among the ledger's unit tests.
