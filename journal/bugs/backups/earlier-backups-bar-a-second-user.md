# backups/earlier-backups-bar-a-second-user

**Found by** an independent check of the operator's tools.

broken promise · plain use · P53, D65

**Showed.** The nodes' user had made two backups with a `DELETE` between them. Another member of the folder's group then got "Permission denied" under `earlier/`.

**Cause.** A folder got its parent's rights only after a write, and not after a copy by a hard link.

**Fix.** It gets them after both. It costs nothing.

**Test.** The case.
