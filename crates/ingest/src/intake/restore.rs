//! Restoring a batch, of which some or all rows may have been removed when the backup was taken.
//!
//! The producer of such a batch may still replay all of it, and must be told that it is a duplicate. So what
//! remains of it is saved under a [digest that names both](Digest::of_remains).

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_model::{BatchId, Digest, Entry, Result, Table, TimeSpan};

use super::{Intake, Receipt};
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
        Self { digest_prefix: batch.digest.prefix(), last_time, replacement }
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
        body: Bytes,
    ) -> Result<Receipt> {
        let _reservation = budget::admit(&self.0.budget, body.len())?;
        self.0.ledger.newest().await?;
        let table = self.0.ledger.catalog().table(table)?.clone();
        let permit = self.0.window.admit(table.id, &batch.producer)?;
        // Columns that were added after the batch would be filled with NULL, only to be left out again.
        let mut narrow = Table::clone(&table);
        narrow.spec.columns.truncate(columns.max(table.original_width()));
        for (position, column) in narrow.spec.columns.iter_mut().enumerate() {
            column.name = position.to_string();
        }
        let narrow = Arc::new(narrow);
        let (mut parcel, _reservation) =
            self.0.restorer.pack(&narrow, batch, Format::Arrow, &body).await?;
        if let Some(original) = original {
            parcel.digest = Digest::of_remains(original.digest_prefix, parcel.digest);
        }
        if let Some(last) = original.and_then(|it| it.last_time) {
            let end = TimeSpan { first: last, last };
            parcel.zone_map.times =
                Some(parcel.zone_map.times.map_or(end, |times| times.hull(end)));
        }
        self.0.write(&table, &parcel, None, permit).await
    }
}
