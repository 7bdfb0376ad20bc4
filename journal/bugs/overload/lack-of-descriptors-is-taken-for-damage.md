# overload/lack-of-descriptors-is-taken-for-damage

**Found by** an independent check of overload.

**Showed.** A node that could open no file for 45 s set its segments aside and threw its ledger away.

**Cause.** Every failure to open a file was held against that file.

**Fix.** `EMFILE` and `ENFILE` only fail the read. The scrubber waits and tries the same file again. A voter keeps its ledger, and a keyed shard its list of superseded rows. The ledger's scrubber still writes its log again from memory, which loses nothing.

**Test.** The case, and `a_lack_of_descriptors_is_not_taken_for_damage`.
