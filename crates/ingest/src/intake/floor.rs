//! Batches with rows as old as some that have expired, in a table whose retention has grown since.
//!
//! A given-up batch is saved again without the rows that had expired below a [floor](tallyfold_model::Floor),
//! since no floor hides the rows of a batch that is saved now. The whole batch is still a duplicate of the rest.
//! Only the ledger knows which floors came after the batch, and it refuses any row below those. So the
//! floors are tried from the lowest up.
//!
//! Where the watermark could not be lowered, a new batch is refused rather than saved without its late rows.

use std::sync::Arc;

use arrow::{array::ArrayRef, compute::filter_record_batch};
use tallyfold_codec::Reader;
use tallyfold_ledger::Clause;
use tallyfold_model::{BatchId, Code, Digest, Error, Reason, Result, RetentionWatermark, Table};

use super::{Receipt, Shared, parts::Within, write::Parcel};
use crate::copies;

/// See [`tallyfold_ledger::Outcome::MayRepeatExpired`].
pub(super) fn unlisted(table: &Table, batch: &BatchId, code: Code) -> Error {
    let message = format!(
        "batch {batch} may have been saved before, and have expired while {:?} had a shorter \
         retention, which is no longer known. If the rows are new, add them by INSERT or COPY, or \
         load them as a new file",
        table.spec.name
    );
    Error::new(code, message).because(Reason::MayRepeatExpired)
}

/// Whether a refusal says for certain that a batch's oldest rows have expired, so that it may go without them.
pub(super) fn has_surely_expired(refusal: &Error) -> bool {
    refusal.code == Code::Expired && !refusal.is(Reason::MayRepeatExpired)
}

impl Shared {
    /// Where a table's retention ends, if a shorter one has left its watermark above that. It goes by the
    /// ledger's time, since to a fast clock retained rows seem too old anyway.
    async fn end_below_watermark(&self, table: &Table) -> Result<Option<RetentionWatermark>> {
        if !table.may_have_outgrown_its_watermark() {
            return Ok(None);
        }
        let end = match table.spec.retention.and_then(|it| i64::try_from(it.as_micros()).ok()) {
            Some(kept) => self.ledger.retention_micros().await?.saturating_sub(kept),
            None => i64::MIN,
        };
        Ok(Some(RetentionWatermark(end)).filter(|&end| end < table.watermark))
    }

    /// Fails with this code if the watermark would take a row of a new batch that the retention keeps.
    pub(super) async fn require_all_retained(
        &self,
        table: &Table,
        parcel: &Parcel,
        code: Code,
    ) -> Result<()> {
        let (watermark, name) = (table.watermark, &table.spec.name);
        let loses_rows = |end: RetentionWatermark| match &parcel.times {
            Some(times) => watermark.spares(times).true_count() < end.spares(times).true_count(),
            None => {
                watermark.is_above(parcel.zone_map.times) && !end.is_above(parcel.zone_map.times)
            }
        };
        if !parcel.begins_below(watermark)
            || !self.end_below_watermark(table).await?.is_some_and(loses_rows)
        {
            return Ok(());
        }
        let why = match &table.spec.primary_key {
            Some(key) if key.version_column.is_some() => "those may have had higher versions",
            Some(_) if self.ledger.catalog().state_tables(table.id).next().is_some() => {
                "a view that outlives them would count both"
            }
            _ => "an upgrade is yet to be finalized, or a restore to be finished",
        };
        let time = chrono::DateTime::from_timestamp_micros(watermark.0).unwrap_or_default();
        let message = format!(
            "{name:?} takes no row from before {time}, since it may repeat rows that have expired \
             under a shorter retention, and {why}; leave such rows out, or put them into another table"
        );
        Err(Error::new(code, message).because(Reason::MayRepeatExpired))
    }

    /// Follows the ledger's `refusal` of the whole batch as too old. That stands unless a floor cuts the batch.
    pub(super) async fn write_above_floor(
        &self,
        table: &Arc<Table>,
        whole: &Parcel,
        clause: Option<&Clause>,
        mut refusal: Error,
    ) -> Result<Receipt> {
        let Some(times) = &whole.times else { return Err(refusal) };
        for floor in table.higher_watermarks() {
            if !whole.begins_below(floor) || floor.is_above(whole.zone_map.times) {
                continue;
            }
            match self.write_above(floor, table, whole, clause, times.clone()).await {
                Err(again) if has_surely_expired(&again) => refusal = again,
                outcome => return outcome,
            }
        }
        Err(refusal)
    }

    async fn write_above(
        &self,
        floor: RetentionWatermark,
        table: &Arc<Table>,
        whole: &Parcel,
        clause: Option<&Clause>,
        times: ArrayRef,
    ) -> Result<Receipt> {
        let (own, batch, copy) = (table.clone(), whole.batch.clone(), whole.copy.clone());
        let kept = floor.spares(&times);
        let positions = Vec::from_iter(kept.values().set_indices().map(|row| row as u32));
        let cut = move || {
            let rows = copies::read(&own.spec, Reader::new(&copy))?;
            let rest = filter_record_batch(&rows, &kept);
            Parcel::of(&own, batch, rest.map_err(|_| Error::met_a_bug())?)
        };
        let mut rest = self.host.bulk_of(whole.heap_bytes(), cut).await?;
        if table.is_keyed() {
            let (batch_digest, batch_rows) = (whole.digest, whole.rows);
            rest.within = Some(Arc::new(Within { batch_digest, batch_rows, positions }));
        } else {
            rest.digest = Digest::of_remains(whole.digest.prefix(), rest.digest);
        }
        let permit = self.window.admit(table.id, &rest.batch.producer)?;
        let receipt = self.write(table, &rest, clause, permit).await?;
        let expired_rows = whole.rows - rest.rows + receipt.expired_rows;
        Ok(Receipt { rows: whole.rows, expired_rows, ..receipt })
    }
}
