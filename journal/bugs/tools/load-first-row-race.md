# tools/load-first-row-race

**Open.** It was found late, and there was no time to build and test a fix. One was designed: each run that begins a new file saves a batch without rows that names it, lists the batches again, and is refused if a file of its name has appeared.
Of two such runs at least one sees the other. That costs a batch and a listing for every new file. To do so only for a row without its line break is not enough, since the other run may have listed before it and save after it.

**Showed.** An independent check started several loads of one growing file at once, and killed some. In 20 of 60 tables the first row was there twice, mostly once as half a line, and the last load exited with 0. No later row was ever wrong.
In each of the 20, one load had read the file while its first row lacked its line break.

**Cause.** A file is known by its name and its first row. Two runs that list the batches before either has saved one give it two identities if they see that row at different lengths, and so their batches never collide.

**Fix.** None yet. Run one load of a new file at a time until its first row is whole. A half row that has been saved can be retracted: it is a batch of its own.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
