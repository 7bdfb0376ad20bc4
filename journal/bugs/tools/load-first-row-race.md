# tools/load-first-row-race

**Showed.** An independent check started several loads of one growing file at once, and killed some. In 20 of 60 tables the first row was there twice, mostly once as half a line, and the last load exited with 0. No later row was ever wrong.
In each of the 20, one load had read the file while its first row lacked its line break.

**Cause.** A file is known by its name and its first row. Two runs that list the batches before either has saved one give it two identities if they see that row at different lengths, and so their batches never collide.

**Fix.** Before a run saves anything of a new file, it claims it with a batch without rows, and lists the batches again. It is refused if rows of another file of that name have appeared, or if an earlier claim of that name, without rows so far, may be of the same first row at another length.
The later of two claims always sees the earlier. A pipe gives way only to one that may have its first row. A run with `--another` is not checked against its own name, since it is said to be another file.
Claims under other names [are compared too](load-copies-at-once.md).

**Test.** The case of this name, and `load::again::two_runs_that_see_a_first_row_at_different_lengths_save_it_once` and `a_pipe_is_refused_if_its_first_row_has_just_been_saved_at_another_length` in `end_to_end`. Of 40 tables with four loads at once, some of them killed, 32 were wrong before and none after. One needed `--another`.
The load tests now leave claims out when they count batches, and the case `load-overtaken-last-line` makes only the first listing stale, so that it still reaches the batch that it is about.

**Cost.** One more batch and one more listing of the table's batches for each new file or pipe. A pipe of one row without its line break may have to be repeated if another runs beside it. A run that is stopped between its claim and its first row cannot be told from a slow one. If that row then grows, the file is refused until `--another` is given. So is a new file of one row without its line break, if an earlier claim of its name has no rows because it lost or they have expired.
