# store/index-unproven

**Showed.** One `cluster_by` value in a segment's directory was changed, and the frame given a true checksum. A scan for that value then left its batch out, with no error. A change to the key index hid rows in the same way, and one to the totals of a segment without hashes spoilt a sum.

**Cause.** A batch's digest covers its values ([wrong-value-before-audit](wrong-value-before-audit.md)). It does not cover the times and keys by which scans pass over segments, units and tiles, the key index, or the totals that stand in for a tile's rows. Nothing compared those with the rows, and the index had just its checksums.

**Fix.** They are proven against the proven rows (`store/src/index_proof.rs`, `codec/src/block/proof.rs`).

- When a unit is coded, its zone maps, totals and keys are worked out again from the decoded block, and each batch's rows must lie within the times and keys that are listed for it. Totals are of integers only, so the comparison is exact.
- A new segment's index is read back before the file gets its name. Its outline and directory must follow from its list of batches, and its key index must have every key. Otherwise the segment is written again.
- The outline keeps a *seal*: a 64-bit hash of itself, of the directory, of the list and of the key index. A frame that fails its hash is damaged, so the second index stands in. A key index that fails is not used, and its segment is written anew.
- A segment without a seal, as 516628f wrote them, is compared with its rows as a whole before a scan, a merge or an erasure goes by any part of its index. If it fails it is set aside, the ledger lists its batches again, and their rows are taken out of its file. That needs no peer. The audit has a sound one written anew with a seal, once.
- If the entry of a batch in the log lacks times or keys that its rows have, the flush adds them. So does the first scan that would pass over it, and that reads it after all.
- A segment without a seal whose outline says that all its batches have expired is proven before it is deleted.

**Not covered.** Gateways and retention go by the times and keys in the ledger, which are its word like the digest. That is outside [the fault model](../../../docs/guarantees.md#the-fault-model): one node works both out from the same rows in its memory, and from then on they lie under the ledger's checksums. So it takes a fault of that memory, which could as well change a row before it has its digest, or a change to the ledger's files that keeps their checksums. In an old segment, the index of a unit with damaged or wrong rows is not compared until the segment is written anew. A fault of memory after the proof, such as while a query runs, is not found.

**Test.** `forgery::a_wrong_key_in_an_index_hides_no_rows_from_a_scan` and the first seven tests of `indexes` in the store's suite, each of which fails without the fix, and two in `index_proof.rs`. Against false alarms, every block of the codec's suite must pass the proof. The golden folders of 516628f and 0.1 raised none. A first version refused a segment whose batches had all been given up, which `losses::rotten_batches_are_listed_and_leave_every_summary` found. An independent check found that it could neither scan nor mend an old segment, until a restart, that was damaged after its rows had been proven and before its index was: `indexes::an_old_segment_that_rots_between_the_proofs_of_its_rows_and_its_index_is_mended`.

**Cost.** A segment takes 64 bytes more. Each flush or merge decodes the integer columns, the time and the `cluster_by` column once more, and reads its index back. The first lookup in a key index after a start reads all of it. After the upgrade, the first scan of an old segment decodes all of it, about twice over, even if it wants none of its rows. That recurs in each life until the audit has had it written anew, so on a large table the first queries may time out. An old segment is also decoded when it expires, and a batch in the log by the first scan that passes over it. None of this has been timed.
