# operator/plain-restore-finishes-an-older-snapshot

**Found by** an independent check of the operator's tools.

**Showed.** `restore --snapshot OLD` was stopped, and `restore` without the flag then finished OLD and exited with 0.

**Cause.** A restore resumes what the cluster's hold names, which is meant for a restore of the newest that a backup has overtaken. The hold did not say that its snapshot had been named.

**Fix.** An empty file beside the hold now says so. A run without the flag is then refused, and names both ways on.

**Test.** The case.
