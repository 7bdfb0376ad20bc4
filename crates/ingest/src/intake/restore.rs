//! Restoring a batch of which some or all rows had been removed when the backup was taken.
//!
//! Its producer may still replay the whole batch, and must be told that it is a duplicate. So what
//! remains of it is saved under a [digest that names both](Digest::of_remains).

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_model::{BatchId, Digest, Entry, Result, TimeSpan};

use super::{Intake, Receipt};
use crate::Format;

/// What a backup keeps of a batch besides its identity and the rows that remain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Original {
    /// See [`Digest::prefix`].
    pub digest_prefix: u64,
    /// The time of its newest row, by which it expires.
    pub last_time: Option<i64>,
    /// Present if the whole batch was removed: see [`tallyfold_model::Tombstone::replacement`].
    pub replacement: Option<u64>,
}

impl Original {
    /// That of a committed batch.
    pub fn of(batch: &Entry, replacement: Option<u64>) -> Self {
        let last_time = batch.extent.times.map(|times| times.last);
        Self { digest_prefix: batch.digest.prefix(), last_time, replacement }
    }

    /// Whether the batch was retracted, replaced or truncated.
    pub fn is_removed(&self) -> bool {
        self.replacement.is_some()
    }
}

impl Intake {
    /// Saves an Arrow stream as what remains of a batch. It is safe to repeat.
    pub async fn save_remains(
        &self,
        table: &str,
        batch: &BatchId,
        original: Original,
        body: Bytes,
    ) -> Result<Receipt> {
        let _room = self.0.budget.admit(body.len())?;
        self.0.ledger.newest().await?;
        let table = self.0.ledger.catalog().table(table)?.clone();
        let turn = self.0.window.enter().await?;
        let (mut parcel, _room) = self.0.packer.pack(&table, batch, Format::Arrow, &body).await?;
        parcel.digest = Digest::of_remains(original.digest_prefix, parcel.digest);
        if let Some(last) = original.last_time {
            let end = TimeSpan { first: last, last };
            parcel.extent.times = Some(parcel.extent.times.map_or(end, |times| times.hull(end)));
        }
        self.0.write(&table, parcel, None, turn).await
    }
}
