# ledger/full-disks-lock-the-ledger

**Showed.** Producers filled all three disks. From then on no query was answered, and `DROP TABLE PURGE` failed too. With one gateway's disk filled
from outside, that gateway answered nothing (ledger/full-gateway-serves-nothing).

**Cause.** Workers could take a disk's last byte, and a replica that cannot write does not run.

**Fix.** On a node with a replica, all files but the ledger's find the disk full when 16 MiB and twice the size of the index are left. Against other
programs the node holds half as much again in a file without a name, and lets go of that when the disk is all but full. A program that goes on to take
that room too still stops this one gateway, until it has room again.

**Test.** `disks_that_rows_have_filled_still_have_room_for_the_ledger`, in the ledger's suite `cluster`, and
`only_the_files_that_a_reserve_is_for_may_grow_into_it`, among the host's unit tests. The ballast needs a small file system, so only the cases test
it.

**Cost.** About 24 MiB on each voter and gateway, of which `du` shows nothing, and two calls to the system for each write there.
