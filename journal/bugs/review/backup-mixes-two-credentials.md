# review/backup-mixes-two-credentials

**Found by** an independent check of the design and the documents. Its lines of code are those of release 0.6.

broken promise · unusual use · P53, D66

**Showed.** Nodes have temporary credentials for a store in their environment. `backup` is given other, lasting keys for the same store. Workers then sign with the command's key and add their own session token. The imitation of S3 refuses that, as S3 refuses a token of other keys, and the backup fails (2 of 2 runs).

**Cause.** crates/backup/src/location.rs:132 lays the given settings over the node's own, one by one, and `object_store` sends any token that it has. From reading, the node's `AWS_REGION` likewise beats a given `AWS_DEFAULT_REGION`.

**Fix.** It is open. This has been proposed: If keys are given, take no part of the node's credentials. Resolve the region before it is forwarded.

**Test.** The case, which is expected to fail.
