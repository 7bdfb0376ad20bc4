//! Recognises the replay of a saved batch that the table would refuse as a new one.
//!
//! A producer that sends a batch again sends the same bytes, which may be read otherwise by now: columns have been
//! renamed, or added so that the rows take more space. So a batch that is refused is tried under each former
//! declaration, as a replay only. So is one under a reserved name, which an earlier release may have saved.

use std::sync::Arc;

use bytes::Bytes;
use tallyfold_ledger::Clause;
use tallyfold_model::{BatchId, Code, Error, Result, Snapshot, Table};

use super::{
    Intake, Receipt,
    verdict::{conflict, is_reserved},
};
use crate::Format;

impl Intake {
    /// The receipt of the batch that a body replays, or else its refusal.
    pub(super) async fn replay_of_refused(
        &self,
        table: &Arc<Table>,
        batch: &BatchId,
        clause: Option<&Clause>,
        format: Format,
        body: &Bytes,
        refusal: Error,
    ) -> Result<Receipt> {
        let mut formats = vec![format];
        // A refusal of the clause is not about the rows, and stands.
        if format == Format::Parquet && refusal == conflict(batch) {
            formats.push(Format::ParquetWithCutTimes);
        }
        let is_too_large = refusal.code == Code::TooLarge;
        // A view that refuses the rows may be younger than their batch.
        let has_lasting_view = self.0.ledger.catalog().state_tables(table.id).next().is_some();
        let may_fit_as_declared =
            is_too_large || formats.len() > 1 || has_lasting_view || is_reserved(batch, clause);
        if !may_fit_as_declared && table.former_declarations(Snapshot::EMPTY).next().is_none() {
            return Err(refusal);
        }
        self.0.ledger.newest().await?;
        // A given-up batch is saved again as it was first read, so that it gets the fills that have come since.
        let may_be_resent =
            table.real_losses().next().is_some() && table.spec.stamp_column().is_some();
        let Some((partition, saved)) = self.0.ledger.find(table.id, batch).await? else {
            let resent = match may_be_resent && refusal.code == Code::Conflict && clause.is_none() {
                true => Box::pin(self.0.resend_as_first_read(table, batch, format, body)).await?,
                false => None,
            };
            return resent.ok_or(refusal);
        };
        let mut saved_at = saved.snapshot;
        // That may be a part which was given up, and has been sent again.
        if table.is_keyed() && table.real_losses().next().is_some() {
            let parts = self.0.ledger.find_parts(table.id, batch).await?;
            saved_at = parts.iter().map(|(_, part)| part.snapshot).fold(saved_at, Snapshot::min);
        }
        // A body that fits the present names is not read by those that had gone before the batch came.
        let may_be_older = refusal.code != Code::Conflict || may_be_resent;
        let older = may_be_older.then(|| table.former_declarations(Snapshot::EMPTY));
        let is_untried = may_fit_as_declared && (may_be_older || formats.len() > 1);
        let specs = is_untried.then(|| table.spec.clone()).into_iter();
        let specs =
            specs.chain(table.former_declarations(saved_at)).chain(older.into_iter().flatten());
        // It was saved without the columns that have been added since.
        let later = table.history.alterations.iter().find(|it| it.snapshot > saved_at);
        for mut spec in specs {
            if let Some(later) = later.filter(|_| is_too_large) {
                spec.columns.truncate(later.former_width);
            }
            let former = Arc::new(Table { spec, ..Table::clone(table) });
            for &format in &formats {
                match self.0.packer.pack(&former, Arc::default(), batch, format, body).await {
                    Ok((parcel, _)) if saved.batch_digest().is_replayed_by(parcel.digest) => {
                        let receipt = match clause {
                            Some(Clause::Replaces(_)) => {
                                self.0.replay(table, partition, &parcel, clause).await?
                            }
                            _ => Receipt::of_duplicate(table, saved.snapshot, &parcel),
                        };
                        return self.0.mended(table, &parcel, receipt).await;
                    }
                    Err(error) if error.code.is_retryable() => return Err(error),
                    _ => {}
                }
            }
        }
        Err(if is_too_large { too_large_to_compare(batch) } else { refusal })
    }

    /// Fails with `Conflict` if a body that is too large to be read is sent under a saved identity.
    pub async fn require_unsaved(&self, table: &str, batch: &BatchId) -> Result<()> {
        let ledger = &self.0.ledger;
        ledger.newest().await?;
        let Ok(table) = ledger.catalog().table(table).map(|table| table.id) else { return Ok(()) };
        ledger.find(table, batch).await?.map_or(Ok(()), |_| Err(too_large_to_compare(batch)))
    }
}

/// A producer that is told to split a saved batch would save its rows twice.
fn too_large_to_compare(batch: &BatchId) -> Error {
    let message =
        format!("batch {batch} is already saved, and this body is too large to compare with it");
    Error::new(Code::Conflict, message)
}
