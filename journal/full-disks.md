# Real disks that fill up

Five runs of a debug binary, each node on a file system of 56 MiB in memory. Every answer was compared with the confirmed batches, also after restarts.

| what filled the disks | what was asked meanwhile | how room came back |
| --- | --- | --- |
| saves, on all of three nodes | sorts, `DELETE`, `DROP … PURGE`, a restart of one | the disks were enlarged |
| saves, on all of three nodes, and of six | a sort, `DELETE`, a restart of all | `DROP … PURGE` alone |
| another program, to the last byte, on one of three nodes, and on all | saves, sorts, `DELETE`, `DROP … PURGE`, a restart of one | its file was deleted |

Nothing confirmed was lost, no answer was wrong, and no node panicked. `problems` in `/v1/cluster` named the full disks, and each cluster was healthy within seconds of getting enough room.

- Sorts that did not fit were refused, for want of memory or of disk.
- An erasure needs room to write the remaining rows anew, so `DELETE` frees no full disk. It waited, named the nodes, and ended once the disks were enlarged or the other program's file was gone.
- A program that takes the ledger's reserve too stops that gateway, as the guarantees say.
- `tallyfold cluster status` [did not print `problems`](bugs/tools/status-hides-problems.md), which has been mended.
