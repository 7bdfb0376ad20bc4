# overload/large-update-shuts-readers-out

**Found by** following a lead about the pages of marks.

**Showed.** After an `UPDATE` of 1, 2 and 4 million keyed rows, a node of 512 MiB gave no answer for 7, 33 and 160 s.

**Cause.** The resolver searched all rows again for each 16,384 keys. The marks of one snapshot shared a page, which it decoded and wrote again each time. A retraction of such rows, and a backlog of corrections, went the same way.

**Fix.** [Large elections are sorted, and pages split between any two batches](../../sorted-elections.md). The same three now take 1.6, 2.8 and 6.9 s.

**Test.** The case, and `an_update_its_retraction_and_an_erasure_cost_reads_in_proportion_to_their_rows`.

**Cost.** Scratch files, and a second format of the list's manifest.
