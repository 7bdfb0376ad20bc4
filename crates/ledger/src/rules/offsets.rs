//! Offsets: how far each producer has read the log that it copies from, such as a Kafka partition.
//!
//! A batch's identity guards against a retry of the *same* batch. A consumer that restarts cuts its
//! batches differently, so it needs more: its batch counts only if it begins where the producer's last
//! one ended. That is a compare-and-swap of the offset, in the same command as the commit. Offsets only
//! rise, so a command that comes twice, or an hour late, finds another offset and changes nothing.
//!
//! An offset belongs to its table and not to any batch. It outlives retention and `TRUNCATE`.

use std::collections::BTreeMap;

use rpds::RedBlackTreeMapSync as SharedMap;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Catalog, Code, Error, Result, Snapshot, TableId};

use super::refusals::dropped;

/// They are part of every checkpoint.
const MOST_OFFSETS_OF_A_TABLE: usize = 65_536;

/// The producer whose offset is a time in microseconds, beyond all of a table's rows from before the upgrade.
pub const UPGRADE_NOTE: &str = "load~upgrade";

/// The producer that has an offset in a table from a backup of format 1 or 2, which does not say which
/// release loaded its rows.
pub const OLD_BACKUP_NOTE: &str = "load~old-backup";

/// The offsets of one table, by producer. Cheap to clone.
pub type Offsets = SharedMap<String, Offset>;

/// How far a producer has come. One that has no offset yet counts as being at zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offset {
    /// The first position in its log that it has not dealt with.
    pub next: u64,
    /// The snapshot at which it got there.
    pub snapshot: Snapshot,
}

/// Moves a producer's offset without a batch, past a part of its log that has no rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Advance {
    /// The table that the producer writes to.
    pub table: TableId,
    /// The producer.
    pub producer: String,
    /// Where its offset must be.
    pub from: u64,
    /// Where it is afterwards.
    pub to: u64,
}

/// The refusal of a batch or an advance that does not begin at its producer's offset.
pub(crate) fn wrong_offset(producer: &str, from: u64, actual: u64) -> Error {
    let message = format!("the offset of producer {producer:?} is {actual}, not {from}");
    Error::new(Code::Conflict, message)
}

/// The offsets of every table's producers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProducerOffsets(pub BTreeMap<TableId, Offsets>);

impl ProducerOffsets {
    pub(super) fn advance(
        &mut self,
        at: Snapshot,
        advance: Advance,
        catalog: &Catalog,
    ) -> Result<()> {
        let Advance { table, producer, from, to } = advance;
        if to < from {
            return Err(Error::new(Code::BadRequest, "an offset cannot go back"));
        }
        // An offset that is already there is most likely the work of an earlier try.
        let actual = self.offset_to_move(table, &producer, catalog)?;
        if actual != from && actual != to {
            return Err(wrong_offset(&producer, from, actual));
        }
        self.set_offset(at, table, producer, to);
        Ok(())
    }

    /// The same for a transaction, whose rows would count twice if a second try went through.
    pub(super) fn advance_once(
        &mut self,
        at: Snapshot,
        advance: Advance,
        catalog: &Catalog,
    ) -> Result<()> {
        let Advance { table, producer, from, to } = advance;
        if to <= from {
            return Err(Error::new(Code::BadRequest, "rows must move their producer's offset on"));
        }
        match self.offset_to_move(table, &producer, catalog)? {
            actual if actual == from => self.set_offset(at, table, producer, to),
            actual => return Err(wrong_offset(&producer, from, actual)),
        }
        Ok(())
    }

    /// A producer's offset, unless the table is gone or has no space for a new producer.
    pub(super) fn offset_to_move(
        &self,
        table: TableId,
        producer: &str,
        catalog: &Catalog,
    ) -> Result<u64> {
        catalog.tables.get(&table).ok_or_else(|| dropped(table))?;
        let Some(offsets) = self.0.get(&table) else { return Ok(0) };
        match offsets.get(producer) {
            Some(offset) => Ok(offset.next),
            None if offsets.size() < MOST_OFFSETS_OF_A_TABLE => Ok(0),
            None => {
                let rule = format!("a table keeps offsets for {MOST_OFFSETS_OF_A_TABLE} producers");
                Err(Error::new(Code::TooLarge, rule))
            }
        }
    }

    pub(super) fn set_offset(&mut self, at: Snapshot, table: TableId, producer: String, next: u64) {
        self.0.entry(table).or_default().insert_mut(producer, Offset { next, snapshot: at });
    }
}
