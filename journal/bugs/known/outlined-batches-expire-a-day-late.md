# known/outlined-batches-expire-a-day-late

**Showed.** In an independent check of the documents' limits, batches beyond `detailed_batches` still counted long after their retention had become 5 s.

**Cause.** An outline counts an epoch's batches by their TTL buckets, so those could not be split.

**Fix.** Each replica of the ledger fetches the manifests of the epochs that a shorter retention is about to cut, and keeps their timelines until they expire. For the leader alone to do so would leave the others counting expired batches in looks back.

**Test.** The case, and `expiry::outlined_batches_follow_a_shorter_retention` in the node's `queries`.

**Cost.** Five bytes for each batch of one day, on each replica.
