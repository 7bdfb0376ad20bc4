# store/erasure-keeps-directory-keys

**Showed.** An erased meter's id stayed in a gateway's `directories` folder.

**Cause.** A small number is its own fingerprint, directories only add keys, and erasure did not ask gateways.

**Fix.** The steward asks each gateway too. That deletes the table's directories from its disk and its memory, once for each round, before it answers. The directory of `cluster_by` also learns values from the ledger, so it is no longer stored once its table has had an erasure.

**Test.** `erasure::a_directory_forgets` in the node's `queries` suite.

**Cost.** One census for each round and directory. A round now ends only when every gateway has answered, as well as every worker. One new message.
