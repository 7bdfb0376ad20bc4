# owners/readmitted-rows-have-no-owner

**Found by** two independent checks, of the write path and of the operator's tools.

**Showed.** Meters were deleted and erased, every replica was put back from before that, and the operator used `readmit`. `WHERE meter = 7` then found none of the rows that a scan had, and new versions of a meter counted beside the old.

**Cause.** The erasure had released those keys' claims, and `readmit` only recorded a loss. So the rows lay outside any owner: lookups asked nobody, and the next writer claimed the key elsewhere.

**Fix.** The worker first reads the old files for their keys, and has the ledger claim those for the shard, with a reservation for any time that is ahead of the shard's. A row whose key and time another partition owns by then is one of the erased, and is trimmed away as the erasure would have.

**Cost.** `readmit` needs version 13. For a table with a time in its key it reads the old files twice, and keeps about 60 bytes for each series outside the budgets until it is done.

**Test.** The case, operator/readmitted-keys-have-no-owner, and `keys::readmission::readmitted_rows_claim_their_keys_and_yield_to_other_owners`.
