# feeds/kafka-never-saves-over-a-slow-link

**Found by** an independent check of the connectors. Its lines of code are those of release 0.6.

crash or hang · unusual use · P55

**Showed.** A consumer has a backlog of 59 MiB, and a sound link of 16 Mbit/s to the cluster. In 120 s it sends 224 MiB, and saves no row (3 of 3 runs). It sends the same batch for ever. By the figures, any link below about 35 Mbit/s does so, and with `--unnest` faster ones too.

**Cause.** kafka/cluster.rs:18 gives each request 15 s in all, and :94 repeats it unchanged. kafka/writer.rs halves a batch only after a 413, and sends 64 partitions at once.

**Fix.** A request is [timed by its silence](../../transfers-are-timed-by-silence.md), and the commands have no limits of their own. A frozen node is left after 12 s, where it was 15.

**Test.** The case, and `a_body_that_keeps_moving_may_take_many_times_the_patience` in the client.
