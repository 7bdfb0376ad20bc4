# review/load-never-ends-over-a-slow-link

**Found by** an independent check of the design and the documents. Its lines of code are those of release 0.6.

broken promise · unusual use · P56

**Showed.** A file of 33 MiB is loaded over a sound link of 5 Mbit/s. After 95 s and 55 MiB the load stops with "operation timed out", and 9,006 of 34,000 rows (2 of 2 runs). With `--jobs 1`, which no message names, it takes 56 s.

**Cause.** crates/tallyfold/src/load/requests.rs:76 gives each of four batches of 8 MiB 40 s in all, and repeats them unchanged. kafka-never-saves-over-a-slow-link is the same mistake with another constant, and from reading so is crates/tallyfold/src/backup/restore/mod.rs:43.

**Fix.** A request is [timed by its silence](../../transfers-are-timed-by-silence.md), and a gateway no longer gives a body only five minutes in all.

**Test.** The case, and `a_body_that_keeps_moving_may_take_many_times_the_patience` in the client.
