# What the ledger deletes

Every place where a replica removes, cuts or overwrites a file or a record, and the evidence on which it acts. Paths are under `crates/ledger/src`.

| what goes | where | on what evidence |
| --- | --- | --- |
| The old files of the log, at each start | `storage/segments.rs` | A new file with all their entries is synced. Files with other names are left alone. |
| What follows a hole in the log | `consensus/damage.rs` | No replica could fill the hole, and a voter has as good a log, or enough voters lack the rest to show that it was never committed; or an operator's word. It used to be that any other replica existed. |
| A last frame that is not whole | `storage/frame.rs` | It cannot be read, and so is of no use. If it had been committed, a voter returns by the usual rule, and a witness stops a ledger that lacks it. |
| Files that cannot be read | `consensus/damage.rs` | Two tries have failed, and enough other voters answer to have all that was committed. |
| The end of the log, at a leader's word | `storage/log.rs` | Raft's own rule, and never an entry that this replica has seen committed. |
| The start of the log | `storage/log.rs` | A synced checkpoint covers it. |
| A damaged `head` and its index | `consensus/life.rs` | The log reaches back to the founding, or else this is a hole, as above. |
| The whole state, for one that a leader sends | `consensus/transfer/` | The new one is synced, and contains this replica's last entry with commands. |
| Tables of the index that its list does not name | `storage/lsm_index.rs` | The list has its checksum, and its folder is synced. Neither used to be checked. |
| The index of an interrupted conversion from 0.1 | `storage/replica.rs` | `head` still names the old index. If the deletion fails, [so does that try](bugs/ledger/half-deleted-conversion-taken-for-damage.md). |
| Records of sealed and expired batches, and of dropped tables | `storage/sweep.rs` | A synced checkpoint says so, and the index notes that no replay may start before it. |
| `head`, `vote` and `incarnations` | | Each is replaced at one stroke, by a synced successor. |
| A slot of `witness` | `witness.rs` | The other slot is synced, and the new entry comes from a ledger that contains the old. A file that [cannot be read](bugs/ledger/unreadable-witness-taken-for-none.md) is not written over. |
| A worker's manifests | `sealing/archive` | It no longer holds the shard, or the epoch needs none; or the file's entries fail their digest. One that is damaged or unreadable is written over by a proven copy, and one that spells out keys by its concealed form. |
| A node's rows and ledger, after an accepted loss | `tallyfold/src/set_aside.rs` | They are moved, and only an operator deletes them. |
