# feeds/kafka-never-saves-over-a-slow-link

**Found by** an independent check of the connectors. Its lines of code are those of release 0.6.

crash or hang · unusual use · P55

**Showed.** A consumer has a backlog of 59 MiB, and a sound link of 16 Mbit/s to the cluster. In 120 s it sends 224 MiB, and saves no row (3 of 3 runs). It sends the same batch for ever. By the figures, any link below about 35 Mbit/s does so, and with `--unnest` faster ones too.

**Cause.** kafka/cluster.rs:18 gives each request 15 s in all, and :94 repeats it unchanged. kafka/writer.rs halves a batch only after a 413, and sends 64 partitions at once.

**Fix.** It is open. This has been proposed: Time a request by its silence, or by its size. After a timeout, halve the batches and the number in flight, which the offsets make safe.

**Test.** The case, which is expected to fail.
