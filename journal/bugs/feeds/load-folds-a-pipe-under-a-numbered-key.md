# feeds/load-folds-a-pipe-under-a-numbered-key

**Found by** an independent check of `load`.

**Showed.** Under a key such as `(id, ts)`, a pipe with `--repeated-hour` had both hours put into one.

**Cause.** The key was trusted to name the series, which a pipe cannot be read ahead to check.

**Fix.** A pipe takes no series from the key. It is refused, and names `--series`, once a time returns or its clock turns. So pipes under `(meter, ts)` need that flag too.

**Test.** The case.
