//! Where a file's given-up batches began and ended.
//!
//! The table lists them no more, nor the marks that were lost with them. The ledger judges a batch that
//! is sent again by its identity, so one that reached over such an edge could bring removed or expired rows back.

use anyhow::{Context, Result};
use tallyfold_client::{Failure, table_path};
use tallyfold_ledger::IdentitySet;
use tallyfold_model::BatchId;

use super::{identity::Source, piece::Batch};
use crate::connect::{Connection, KnownTable};

/// The identities of one table's given-up batches.
pub struct GivenUp(IdentitySet);

impl GivenUp {
    /// Nothing if the table has lost no batch, or if the gateway is of a release that cannot tell which.
    pub async fn of(connection: &Connection, table: &KnownTable) -> Result<Option<Self>> {
        let path = table_path(&table.spec.name, "given-up");
        let listing = connection.request(async |to| {
            match to.with_patience(tallyfold_client::Client::LISTING_PATIENCE).get(&path).await {
                Err(Failure::Refused(it)) if it.status == 404 => Ok(None),
                outcome => outcome.map(Some),
            }
        });
        let body = listing.await.context("listing the given-up batches")?;
        let set = body.map(|it| serde_json::from_slice::<IdentitySet>(&it)).transpose()?;
        Ok(set.filter(|it| !it.is_empty()).map(Self))
    }

    pub fn has(&self, batch: &BatchId) -> bool {
        self.0.has_as_lost(batch)
    }

    /// The given-up identity under which a lone line had last replaced its own half, which keeps the usual one.
    pub fn grown_line(&self, source: &Source, line: &Batch) -> Option<BatchId> {
        let lengths = (1..=line.piece_bytes).rev().take_while(|_| line.values.num_rows() == 1);
        lengths.map(|bytes| source.grown_line(line.rows.start, bytes)).find(|it| self.has(it))
    }

    /// The lengths at which the line after so many rows had lacked its end, by the marks that are lost.
    /// It has so many bytes by now.
    pub fn halves(&self, source: &Source, rows_before: u64, bytes: usize) -> Vec<usize> {
        (1..=bytes).filter(|&half| self.has(&source.open_line(rows_before, half))).collect()
    }

    /// Whether that line was a batch of its own.
    pub fn has_open_line(&self, source: &Source, rows_before: u64, bytes: usize) -> bool {
        self.has(&source.batch(rows_before)) && !self.halves(source, rows_before, bytes).is_empty()
    }

    /// Whether a batch of this file began or ended after so many rows.
    pub fn has_edge(&self, source: &Source, rows_before: u64) -> bool {
        [source.batch(rows_before), source.cut(rows_before)].iter().any(|it| self.has(it))
    }
}
