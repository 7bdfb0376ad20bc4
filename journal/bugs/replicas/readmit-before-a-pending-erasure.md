# replicas/readmit-before-a-pending-erasure

**Found by** an independent check of [the salting of readmitted copies](newer-copy-after-a-readmit.md). No release had it.

**Showed.** A `DELETE` still awaited its erasure when old files were readmitted. After that erasure, one replica got its folder from between the two, and answered with the deleted row.

**Cause.** A readmitted copy in the log was named with the readmission's salt instead of the erasure's. The erasure of a removal from before the readmission thus left its name as it was, and the copy with all its rows still counted.

**Fix.** The name has both salts. The readmission's is first multiplied by a large odd number, since different pairs of small numbers often have the same exclusive or. Segments needed no change, as each erasure writes a new mark. It costs one multiplication for each name.

**Test.** The case, and `a_readmitted_copy_is_stale_once_an_earlier_deletion_is_erased`. `replicas/old-folders-around-a-readmit` tries each order of a `DELETE`, its erasure and a readmission, with the folders of every step, with and without a key, in the log and in segments.
