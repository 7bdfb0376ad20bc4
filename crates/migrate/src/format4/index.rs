//! The pairs of the ledger's index. Each key begins with a table's id and a byte for its kind.
//!
//! | kind | the rest of the key | value |
//! | --- | --- | --- |
//! | 0 | partition, snapshot, count | a batch's or a tombstone's record |
//! | 1 | seq, producer, and the place of the record | nothing |
//! | 2, 3, 7 | partition, last snapshot | an epoch, its timeline, and its resealing |
//! | 4, 5, 6 | | the filter of sealed identities |

use serde::Deserialize;
use tallyfold_ledger::{
    rules,
    storage::{self, Pair, decode},
};
use tallyfold_model::{
    self as model, Error, PartitionId, Result, Shard, Snapshot, TableId, Tombstone,
};

use super::{Entry, owner_of_tombstones};

/// Holds the snapshot through which the index was synced and, from format 4 on, that of its last sweep.
pub const SYNCED: &[u8] = &[0xff; 4];
pub const RECORD: u8 = 0;
const IDENTITY: u8 = 1;
pub const EPOCH: u8 = 2;
pub const FILTER: [u8; 3] = [4, 5, 6];
pub const RESEALING: u8 = 7;

#[derive(Clone, Deserialize)]
pub struct Record {
    pub entry: Entry,
    /// The shard's running totals.
    pub batches: u64,
    pub rows: u64,
}

/// The kind of a key, and its shard. The partition means nothing for a kind that has none.
pub fn parse_key(key: &[u8]) -> Result<(u8, Shard)> {
    let Some((&table, [kind, rest @ ..])) = key.split_first_chunk() else {
        return Err(Error::corrupt("a key of the ledger's index is cut short"));
    };
    let partition = PartitionId(rest.first_chunk().copied().map_or(0, u32::from_be_bytes));
    Ok((*kind, Shard { table: TableId(u32::from_be_bytes(table)), partition }))
}

/// Today's pairs for one of an index whose checkpoint is at a snapshot.
pub fn convert((key, value): Pair, checkpoint: Snapshot) -> Result<Vec<Pair>> {
    Ok(match parse_key(&key)? {
        (RECORD, shard) => match decode::<Record>(&value)? {
            // An index may be ahead of its checkpoint, and the replay makes those records again.
            record if checkpoint < record.entry.snapshot => Vec::new(),
            record => pairs_of(shard, record),
        },
        (IDENTITY, _) => Vec::new(),
        // Tombstones have no epochs any more, and no filter of sealed identities.
        (_, shard) if owner_of_tombstones(shard.table).is_some() => Vec::new(),
        _ => vec![(key, value)],
    })
}

/// All that today's index has of a batch or a tombstone.
pub fn pairs_of(shard: Shard, Record { entry, batches, rows }: Record) -> Vec<Pair> {
    Vec::from(match owner_of_tombstones(shard.table) {
        None => storage::pairs_of(
            shard,
            &rules::Record { entry: model::Entry::from(entry), batches, rows },
        ),
        Some(table) => {
            let record = rules::Record { entry: Tombstone::from(entry), batches, rows };
            storage::pairs_of(Shard { table, ..shard }, &record)
        }
    })
}
