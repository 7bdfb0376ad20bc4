//! Saves given-up rows again as they were first read, when their producer replays all of their batch.

use std::sync::Arc;

use bytes::Bytes;
use tallyfold_codec::Reader;
use tallyfold_model::{BatchId, Code, Error, Misfit, Result, Snapshot, Table};

use super::{
    Receipt, Shared,
    parts::Rest,
    write::{Copier, Parcel, Transfer},
};
use crate::{CheckEvaluator, FillEvaluator, Format, conform, copies, positions};

/// How many rows of a batch were too old when it was saved, though the retention may be longer by now. They
/// are those that no part has, in ascending order, and that are older than all the others.
fn rows_left_out(times: &[i64], lacking: &[u32]) -> u32 {
    let kept = (0..).zip(times).filter(|(row, _)| lacking.binary_search(row).is_err());
    let oldest_kept = kept.map(|(_, time)| time).min();
    lacking.iter().filter(|&&row| Some(&times[row as usize]) < oldest_kept).count() as u32
}

impl Shared {
    /// The receipt for a batch, once those of its parts that have been given up are saved again. Rows that
    /// were left out as too old are only counted, since they might by now supersede a correction.
    pub(super) async fn mended(
        &self,
        table: &Arc<Table>,
        replay: &Parcel,
        receipt: Receipt,
    ) -> Result<Receipt> {
        let has_losses = table.real_losses().next().is_some();
        let may_lack_rows = has_losses || table.spec.key_time_column().is_some();
        let Some(keys) = replay.keys.as_ref().filter(|_| receipt.duplicate && may_lack_rows) else {
            return Ok(receipt);
        };
        let saved = self.ledger.find_parts(table.id, &replay.batch).await?;
        let saved = || saved.iter().map(|(_, entry)| entry);
        let beside = saved().map(|entry| entry.snapshot).max();
        let lacking = positions::lacking(saved(), replay.rows)?;
        let Some((mut rows, beside)) = lacking.zip(beside) else { return Ok(receipt) };
        if !has_losses {
            let expired_rows = receipt.expired_rows.max(rows_left_out(&keys.times, &rows));
            return Ok(Receipt { expired_rows, ..receipt });
        }
        let saved_at = saved().map(|entry| entry.snapshot).fold(beside, Snapshot::min);
        let lacking = rows.len();
        // A batch that was saved again lacks rows below floors that are older than it. The ledger refuses those.
        let least = table.limit.max(table.watermark_of(saved_at));
        let higher = table.higher_watermarks().into_iter().filter(|&it| least < it);
        for floor in std::iter::once(least).chain(higher) {
            rows.retain(|&row| floor.0 <= keys.times[row as usize]);
            if rows.is_empty() {
                break;
            }
            let rest = Rest { rows: rows.clone(), beside };
            match self.write_rest(table, replay, rest, saved_at).await {
                Err(refusal) if super::floor::has_surely_expired(&refusal) => {}
                outcome => {
                    let receipt = outcome?.unwrap_or(receipt);
                    let expired_rows = receipt.expired_rows.max((lacking - rows.len()) as u32);
                    return Ok(Receipt { expired_rows, ..receipt });
                }
            }
        }
        Ok(Receipt { expired_rows: receipt.expired_rows.max(lacking as u32), ..receipt })
    }

    /// Saves a wholly given-up batch again as it was first read, so that it gets the fills that have come since.
    /// The ledger has refused its present reading, and takes only the one whose digest it has kept.
    pub(super) async fn resend_as_first_read(
        &self,
        table: &Arc<Table>,
        batch: &BatchId,
        format: Format,
        body: &Bytes,
    ) -> Result<Option<Receipt>> {
        let mut tried = Vec::new();
        for spec in table.former_declarations(Snapshot::EMPTY) {
            let former = Arc::new(Table { spec, ..Table::clone(table) });
            let saving = async {
                let (parcel, _reservation) =
                    self.packer.pack(&former, Arc::default(), batch, format, body).await?;
                if tried.contains(&parcel.digest) {
                    return Ok(None);
                }
                tried.push(parcel.digest);
                self.require_fit(table, &parcel, table.history.last_altered()).await?;
                let permit = self.window.admit(table.id, &batch.producer)?;
                self.write(table, &parcel, None, permit).await.map(Some)
            };
            match saving.await {
                Ok(None) | Err(Error { code: Code::BadRow | Code::Conflict, .. }) => {}
                outcome => return outcome,
            }
        }
        Ok(None)
    }

    /// Saves some rows beside their batch's other parts. It gives nothing if they count on in its successor, or
    /// if they do not fit and were never lost.
    async fn write_rest(
        &self,
        table: &Arc<Table>,
        replay: &Parcel,
        rest: Rest,
        saved_at: Snapshot,
    ) -> Result<Option<Receipt>> {
        if let Some(filled) = table.spec.declared.last_filled
            && positions::are_all(
                &self.ledger.find_parts(table.id, &replay.batch.successor(filled)).await?,
            )
        {
            return Ok(None);
        }
        if let Err(misfit) = self.require_fit(table, replay, saved_at).await {
            let has_lost =
                Box::pin(self.ledger.may_have_lost_rows(table.id, &replay.batch, saved_at));
            return if has_lost.await? { Err(misfit) } else { Ok(None) };
        }
        let mut copier = Copier::new(self, table, replay, Transfer::Produced).await?;
        copier.rest = Some(rest);
        self.copy_and_commit(copier, None, None).await.map(Some)
    }

    /// Holds a replay's rows to the table's fills and present rules. No record says how a version before 12 has
    /// retyped or filled a column, so rows from before that cannot be given its values.
    async fn require_fit(
        &self,
        table: &Arc<Table>,
        replay: &Parcel,
        saved_at: Snapshot,
    ) -> Result<()> {
        let (spec, width) = (&table.spec, table.column_names_at(saved_at).len());
        // Version 10 counted a fill as a tightening, and did not note its column.
        let was_written = |at: usize| {
            spec.rules(at).place.is_some() && !spec.rules(at).is_dropped
                || Some(at) <= spec.declared.last_filled
                || spec.rules(at).default.is_some() && spec.declared.tightenings > 0
        };
        let has_no_fill = |&at: &usize| spec.fill(at).is_none() && spec.stamp_column() != Some(at);
        let is_filled = (width..spec.columns.len()).filter(has_no_fill).any(was_written);
        let FillEvaluator(fill) = self.config.fills.clone();
        let (CheckEvaluator(test), catalog) = (self.config.checks.clone(), self.ledger.catalog());
        let (table, copy) = (table.clone(), replay.copy.clone());
        let check = move || {
            if is_filled {
                return Err(Error::new(Code::BadRow, "a column has been retyped or filled since"));
            }
            let rows = copies::read(&table.spec, Reader::new(&copy))?;
            let rows = fill(&table.spec, &rows, Misfit::Fails)?;
            let shown = Vec::from_iter(table.spec.shown().into_iter().map(|(at, _)| at));
            let rows = rows.project(&shown).map_err(|_| Error::met_a_bug())?;
            test(&table, &catalog, &conform(&table.spec, &rows, 0)?)
        };
        match self.host.bulk_of(replay.heap_bytes(), check).await {
            Err(error) if !error.code.is_retryable() => {
                let message = format!(
                    "batch {} is saved, but its given-up rows no longer fit the table ({}); send \
                     those under another identity",
                    replay.batch, error.message
                );
                Err(Error::new(Code::Conflict, message))
            }
            outcome => outcome,
        }
    }
}
