//! The verdict on a batch: it is saved, found saved, or refused.
//!
//! The node's view of the ledger may be behind. A new batch needs no more
//! than that, since the ledger refuses a commit that rests on an old table or layout. Any *other*
//! verdict (no such table, a bad row, a duplicate) might be about a table that has since been made
//! anew, so it is given only after a look at the newest snapshot.

use std::sync::Arc;

use bytes::Bytes;
use tallyfold_ledger::{Clause, too_old};
use tallyfold_model::{BatchId, Code, Error, Result, Snapshot, Table};

use super::{Intake, Shared, floor, write::Parcel};
use crate::{
    Format,
    budget::{admit, admit_growth},
};

/// The name is in every ledger record of the producer's.
const LONGEST_PRODUCER_BYTES: usize = 256;

/// The acknowledgement of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The first snapshot that holds it.
    pub snapshot: Snapshot,
    /// How many rows it has.
    pub rows: u32,
    /// Whether it had been saved before.
    pub duplicate: bool,
    /// How many of its rows have passed the retention of a keyed table, and so never count.
    pub expired_rows: u32,
}

impl Receipt {
    /// The replay has the rows that the batch was first saved with, of which a restore may have kept fewer.
    /// Those that have expired since stay so, though the retention may have grown.
    pub(super) fn of_duplicate(table: &Table, saved: Snapshot, replay: &Parcel) -> Self {
        let expired_rows = replay.expired_rows.max(replay.rows_below(table.watermark_of(saved)));
        Self { expired_rows, ..Self::new(saved, replay, true) }
    }

    pub(super) fn new(snapshot: Snapshot, batch: &Parcel, duplicate: bool) -> Self {
        Self { snapshot, rows: batch.rows, duplicate, expired_rows: batch.expired_rows }
    }
}

impl Intake {
    /// Saves a batch, or finds it saved. After a retryable error it may or may not be.
    pub async fn save(
        &self,
        table: &str,
        batch: BatchId,
        format: Format,
        body: Bytes,
    ) -> Result<Receipt> {
        self.save_with(table, batch, None, format, body).await
    }

    /// The same, but a new batch is saved only if the clause holds.
    pub async fn save_with(
        &self,
        table: &str,
        batch: BatchId,
        clause: Option<&Clause>,
        format: Format,
        body: Bytes,
    ) -> Result<Receipt> {
        self.save_in_version(table, None, batch, clause, format, body).await
    }

    /// The same, and only if the table has this [version](Table::version).
    pub async fn save_in_version(
        &self,
        table: &str,
        version: Option<&str>,
        batch: BatchId,
        clause: Option<&Clause>,
        format: Format,
        body: Bytes,
    ) -> Result<Receipt> {
        let Shared { config, ledger, budget, .. } = &*self.0;
        if !(1..=LONGEST_PRODUCER_BYTES).contains(&batch.producer.len()) {
            let message = format!("a producer's name has 1 to {LONGEST_PRODUCER_BYTES} bytes");
            return Err(Error::new(Code::BadRequest, message));
        }
        if body.len() > config.largest_batch_bytes {
            let message = format!("a batch has at most {} bytes", config.largest_batch_bytes);
            return Err(Error::new(Code::TooLarge, message));
        }
        let _reservation = admit(budget, body.len())?;
        tokio::select! {
            biased;
            verdict = self.decide(table, version, batch, clause, format, body) => verdict,
            error = ledger.cut_off() => Err(error),
        }
    }

    async fn decide(
        &self,
        table: &str,
        version: Option<&str>,
        batch: BatchId,
        clause: Option<&Clause>,
        format: Format,
        body: Bytes,
    ) -> Result<Receipt> {
        let ledger = &self.0.ledger;
        let look_up = || {
            let table = ledger.catalog().table(table)?.clone();
            table.require_version(version).map(|()| table)
        };
        let mut known = look_up();
        let mut is_newest = false;
        loop {
            let verdict = match &known {
                Ok(table) => self.save_in(table, &batch, clause, format, &body).await,
                Err(unknown) => Err(unknown.clone()),
            };
            let was_altered =
                verdict.as_ref().is_err_and(|it| it.code == Code::SerializationFailure);
            let is_final =
                verdict.as_ref().map_or_else(|e| e.code.is_retryable(), |it| !it.duplicate);
            if !was_altered && (is_final || is_newest) {
                return verdict;
            }
            ledger.newest().await?;
            is_newest = true;
            match look_up() {
                newest if newest == known && !was_altered => return verdict,
                newest => known = newest,
            }
        }
    }

    async fn save_in(
        &self,
        table: &Arc<Table>,
        batch: &BatchId,
        clause: Option<&Clause>,
        format: Format,
        body: &Bytes,
    ) -> Result<Receipt> {
        let refusal = if is_reserved(batch, clause) {
            let message = format!(
                "the producer's name {:?} is reserved for batches that Tallyfold makes itself; choose another",
                batch.producer
            );
            Error::new(Code::BadRequest, message)
        } else {
            match self.save_as_named(table, batch, clause, format, body).await {
                Err(it) if matches!(it.code, Code::BadRow | Code::Conflict | Code::TooLarge) => it,
                verdict => return verdict,
            }
        };
        Box::pin(self.replay_of_refused(table, batch, clause, format, body, refusal)).await
    }

    async fn save_as_named(
        &self,
        table: &Arc<Table>,
        batch: &BatchId,
        clause: Option<&Clause>,
        format: Format,
        body: &Bytes,
    ) -> Result<Receipt> {
        let ledger = &self.0.ledger;
        let permit = self.0.window.admit(table.id, &batch.producer)?;
        let is_replacement = matches!(clause, Some(Clause::Replaces(_)));
        let saved = if ledger.has_erased(table.id) {
            // The copies of a replay would put its erased rows on the disks again.
            ledger.find(table.id, batch).await?
        } else if !is_replacement && ledger.may_be_replay(table.id, batch) {
            // Only a shortcut: if this node cannot tell, the commit will.
            ledger.find(table.id, batch).await.unwrap_or_default()
        } else {
            None
        };
        // The parts in a manifest that was made again lack their batch's digest, so only the commit can tell.
        let may_be_a_part =
            table.is_keyed() && saved.as_ref().is_some_and(|it| it.1.part.is_none());
        let is_a_part = may_be_a_part && ledger.find_parts(table.id, batch).await?.len() > 1;
        let saved = saved.filter(|_| !is_a_part);
        let form = self.0.deltas.likely_form(table.id);
        let (parcel, reservation) =
            self.0.packer.pack_for(form, table, ledger.catalog(), batch, format, body).await?;
        // The packer counts only large batches, and a compressed body is no measure of a small one.
        let growth = parcel.heap_bytes().checked_sub(body.len()).filter(|_| reservation.is_none());
        let _growth =
            growth.map(|bytes| admit_growth(&self.0.budget, body.len(), bytes)).transpose()?;
        // A 410 has a producer drop all of a batch, and a consumer go on past it.
        let is_all_old =
            table.watermark.is_above(parcel.zone_map.times) && (clause.is_none() || is_replacement);
        let code = if is_all_old { Code::Expired } else { Code::BadRow };
        if saved.is_none()
            && let Err(refusal) = self.0.require_all_retained(table, &parcel, code).await
        {
            ledger.newest().await?;
            ledger.find(table.id, batch).await?.ok_or(refusal)?;
        }
        let receipt = match saved {
            None if table.watermark.is_above(parcel.zone_map.times) => return Err(too_old(table)),
            None => match self.0.write(table, &parcel, clause, permit).await {
                Err(refusal)
                    if floor::has_surely_expired(&refusal)
                        && (clause.is_none() || is_replacement) =>
                {
                    Box::pin(self.0.write_above_floor(table, &parcel, clause, refusal)).await?
                }
                outcome => outcome?,
            },
            Some((partition, _)) if is_replacement => {
                self.0.replay(table, partition, &parcel, clause).await?
            }
            Some((_, entry)) if entry.batch_digest().is_replayed_by(parcel.digest) => {
                Receipt::of_duplicate(table, entry.snapshot, &parcel)
            }
            Some(_) => return Err(conflict(batch)),
        };
        self.0.mended(table, &parcel, receipt).await
    }

    /// Has a saved batch stop counting, and gives the first snapshot that does without it. It is safe
    /// to repeat, and the batch's identity stays taken.
    pub async fn retract(&self, table: &str, batch: &BatchId) -> Result<Snapshot> {
        let ledger = &self.0.ledger;
        let retracting = async {
            ledger.newest().await?;
            let table = ledger.catalog().table(table)?.clone();
            Box::pin(self.0.admit_retraction(&table, batch)).await?;
            ledger.retract(table.id, batch).await
        };
        tokio::select! {
            biased;
            verdict = retracting => verdict,
            error = ledger.cut_off() => Err(error),
        }
    }
}

pub(super) fn is_reserved(batch: &BatchId, clause: Option<&Clause>) -> bool {
    batch.is_reserved(if let Some(Clause::Replaces(it)) = clause { Some(it) } else { None })
}

pub(super) fn conflict(batch: &BatchId) -> Error {
    Error::new(Code::Conflict, format!("batch {batch} is already saved, with other rows"))
}
