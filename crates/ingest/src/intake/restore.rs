//! Restoring a batch, of which some or all rows may have been removed when the backup was taken.
//!
//! The producer of such a batch may still replay all of it, and must be told that it is a duplicate. So what
//! remains of it is saved under a [digest that names both](Digest::of_remains).

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_host::Reservation;
use tallyfold_ledger::too_old;
use tallyfold_model::{
    BatchId, Code, Digest, Entry, Error, NodeId, Result, Table, TimeSpan, ZoneMap,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{Intake, Receipt, write::Parcel};
use crate::{Format, budget};

/// What a backup keeps of a batch besides its identity and the rows that remain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Original {
    /// See [`Digest::prefix`].
    pub digest_prefix: u64,
    /// The time of its newest row, by which it expires.
    pub last_time: Option<i64>,
    /// Present if the whole batch was removed: its [`tallyfold_model::Tombstone::replacement`], or 0.
    pub replacement: Option<u64>,
}

impl Original {
    /// That of a committed batch.
    pub fn of(batch: &Entry, replacement: Option<u64>) -> Self {
        let last_time = batch.zone_map.times.map(|times| times.last);
        Self { digest_prefix: batch.batch_digest().prefix(), last_time, replacement }
    }

    /// Whether the batch was retracted, replaced or truncated.
    pub fn is_removed(&self) -> bool {
        self.replacement.is_some()
    }
}

impl Intake {
    /// Saves an Arrow stream with so many of the table's columns as what remains of a batch. The
    /// stream names them by their positions, from "0", which no renaming changes. It is safe to repeat.
    pub async fn restore(
        &self,
        table: &str,
        batch: &BatchId,
        columns: usize,
        original: Option<Original>,
        region: Option<&str>,
        body: Bytes,
    ) -> Result<Receipt> {
        let _reservation = budget::admit(&self.0.budget, body.len())?;
        self.0.ledger.newest().await?;
        let table = self.0.ledger.catalog().table(table)?.clone();
        if table.is_keyed() {
            let message =
                "the batches of a keyed table are restored in their order, and not one by one";
            return Err(Error::new(Code::BadRequest, message));
        }
        let permit = self.0.window.admit(table.id, &batch.producer)?;
        let (mut parcel, _reservation) =
            self.pack_restored(&table, batch, columns, original, region, &body).await?;
        if let Some(original) = original {
            parcel.digest = Digest::of_remains(original.digest_prefix, parcel.digest);
        }
        // An earlier run may have kept its identity taken, and that refusal would come first.
        if table.limit.is_above(parcel.zone_map.times)
            && self.0.ledger.find(table.id, batch).await?.is_none()
        {
            return Err(too_old(&table));
        }
        self.0.write(&table, &parcel, None, permit).await
    }

    /// The rows of such a stream, as a batch that expires when the original would have.
    pub(super) async fn pack_restored(
        &self,
        table: &Table,
        batch: &BatchId,
        columns: usize,
        original: Option<Original>,
        region: Option<&str>,
        body: &Bytes,
    ) -> Result<(Parcel, Option<Reservation>)> {
        // Columns that were added after the batch would be filled with NULL, only to be left out again.
        let mut narrow = table.clone();
        // Rows that no longer count may break rules that came after them.
        narrow.spec.declared = Arc::default();
        narrow.spec.columns.truncate(columns.max(table.original_width()));
        for (position, column) in narrow.spec.columns.iter_mut().enumerate() {
            column.name = position.to_string();
        }
        let (mut parcel, reservation) = self
            .0
            .restorer
            .pack(&Arc::new(narrow), Arc::default(), batch, Format::StoredArrow, body)
            .await
            .map_err(|error| match error.code {
                // Nobody can split a batch of a backup, as a producer would be told to.
                Code::TooLarge => Error::new(
                    error.code,
                    "the batch is too large for this node; raise max_batch_bytes",
                ),
                _ => error,
            })?;
        parcel.outlast(original.and_then(|it| it.last_time));
        parcel.restored_at = Some(self.entry_in(region, batch));
        Ok((parcel, reservation))
    }

    /// A node of a region, which is the same for all batches of a producer. Without such a region it is this one.
    fn entry_in(&self, region: Option<&str>, batch: &BatchId) -> NodeId {
        let layout = self.0.ledger.layout();
        let workers = Vec::from_iter(layout.workers().filter(|&it| layout.region(it) == region));
        let turn = (xxh3_64(batch.writer().as_bytes()) as usize).checked_rem(workers.len());
        turn.map_or(self.0.net.me(), |turn| workers[turn])
    }
}

impl Parcel {
    /// Widens its times to take in a later one, so that its identity is kept until that expires.
    pub(super) fn outlast(&mut self, last: Option<i64>) {
        let times = last.map(|last| TimeSpan { first: last, last });
        self.zone_map.include(&ZoneMap { times, ..ZoneMap::default() });
    }
}
