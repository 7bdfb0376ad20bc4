# disks/voters-without-a-reserve-stop-the-ledger

**Found by** an independent check of full disks. Its lines of code are those of release 0.6.

crash or hang · several faults · P44, P48

**Showed.** One partition's three workers have disks of 16 MiB, which fill. Three others have room. No batch is saved in 70 s, in 2 runs of 3, and a `retire` finds no majority of the ledger. It holds with disks of 96 MiB, and on bb7305f1 in 2 runs of 2.

**Cause.** Not traced. The cluster seems to have promoted those workers to voters, although their disks cannot hold a voter's reserve of 24 MiB.

**Fix.** It is open. This has been proposed: Let a worker vote only while it has its reserve, and move the vote of one that has lost it.

**Test.** The case, which is expected to fail.
