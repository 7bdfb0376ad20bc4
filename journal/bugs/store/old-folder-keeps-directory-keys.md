# store/old-folder-keeps-directory-keys

**Showed.** On running processes, by an independent check. After an erasure was done, a gateway started on an older copy of its folder, and two others had old files copied in. The erased meter's id stayed in the `directories` of all three. Their other files were cleaned.

**Cause.** A gateway [dropped its directories](erasure-keeps-directory-keys.md) only when it was asked during a round. Their files do not say which erasure they have had.

**Fix.** A table's directories are stored only until its first erasure, as that of `cluster_by` already was. A gateway deletes the files of the others at its start, and whenever it learns of another such table.

**Test.** The end of `erasure::a_directory_forgets`, in the node's `queries` suite.

**Cost.** A gateway that restarts takes a whole census for each directory of a table that has had an erasure.

**Attack.** An independent check, by reading alone, found nothing. It followed a gateway that hears of the catalog before the erasure, a sweep that fails, and a save that races an erasure.
