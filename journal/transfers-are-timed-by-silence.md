# A request of a command is timed by its silence

`kafka` gave a request 15 s in all, `load` 40, `restore` 60 and a gateway 300. Each was too short for some sound link, and the same request was then repeated for ever.

| option | why not |
| --- | --- |
| Time it by its size. | Any rate that is assumed is either too high for some link, or leaves a frozen node unnoticed for minutes. |
| Halve the batches after a timeout. | The cuts of `load` are part of a file's identity. |
| Note when the HTTP library takes each piece of the body. | The kernel takes up to 4 MB at once, so 64 batches of 1 MB are all "sent" at the start. |
| Wait for as long as the node answers probes. | Behind a load balancer the probe reaches another node than the frozen one. |
| **Note when the socket last moved, and let the kernel hold only 64 KiB unsent.** | It is chosen. |

None of the others was built. reqwest hides its sockets, so the client now uses hyper, which reqwest rests on. No crate is new.

A request ends after 40 s of silence. `load`, `kafka`, `backup` and `restore` also probe a node after 2 s of it, and leave one that answers neither for 10 s more.
A tunnel on the near side of a slow link hides the progress. So the 40 s double, up to four times, whenever they run out at a node that answers probes.

A gateway drops a body that stalls for 30 s, or that is slow while others need its memory, and has no limit for the whole.

Uploads of a backup's parts to a bucket still have 20 minutes in all, which is 30 KB/s for the largest. Their library does not show progress.
