# review/backup-mixes-two-credentials

**Found by** an independent check of the design and the documents. Its lines of code are those of release 0.6.

broken promise · unusual use · P53, D66

**Showed.** Nodes have temporary credentials for a store in their environment. `backup` is given other, lasting keys for the same store. Workers then sign with the command's key and add their own session token. The imitation of S3 refuses that, as S3 refuses a token of other keys, and the backup fails (2 of 2 runs).

**Cause.** crates/backup/src/location.rs:132 lays the given settings over the node's own, one by one, and `object_store` sends any token that it has. From reading, the node's `AWS_REGION` likewise beats a given `AWS_DEFAULT_REGION`.

**Fix.** Keys that are given replace the node's session token too, and a given `AWS_DEFAULT_REGION` beats the node's region. It costs nothing.

**Test.** The case, and the unit test in `location.rs`.
