//! Saves a given-up batch again, of which some rows had expired below a [floor](tallyfold_model::Floor).
//!
//! No floor hides the rows of a batch that is saved now, so those are left out. The rest gets a
//! [digest](Digest::of_remains) under which the whole batch is still a duplicate.
//!
//! Only the ledger knows which floors came after the batch, and it refuses any row below those. So the
//! floors are tried from the lowest up.

use std::sync::Arc;

use arrow::{array::ArrayRef, compute::filter_record_batch};
use tallyfold_codec::Reader;
use tallyfold_ledger::Clause;
use tallyfold_model::{Code, Digest, Error, Result, RetentionWatermark, Table};

use super::{Receipt, Shared, write::Parcel};
use crate::copies;

impl Shared {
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
                Err(again) if again.code == Code::Expired => refusal = again,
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
        let cut = move || {
            let rows = copies::read(&own.spec, Reader::new(&copy))?;
            let rest = filter_record_batch(&rows, &floor.spares(&times));
            Parcel::of(&own, batch, rest.map_err(|_| Error::met_a_bug())?)
        };
        let mut rest = self.host.bulk_of(whole.heap_bytes(), cut).await?;
        rest.digest = Digest::of_remains(whole.digest.prefix(), rest.digest);
        let permit = self.window.admit(table.id, &rest.batch.producer)?;
        let receipt = self.write(table, &rest, clause, permit).await?;
        Ok(Receipt { rows: whole.rows, expired_rows: whole.rows - rest.rows, ..receipt })
    }
}
