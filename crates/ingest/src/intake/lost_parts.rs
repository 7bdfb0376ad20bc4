//! Saves the given-up parts of a keyed batch again, when its producer replays all of it.

use std::sync::Arc;

use bytes::Bytes;
use tallyfold_codec::Reader;
use tallyfold_host::Reservation;
use tallyfold_model::{Code, Error, Result, Snapshot, Table};

use super::{
    Receipt, Shared,
    parts::{Rest, Within},
    write::{Copier, Parcel, Transfer},
};
use crate::{CheckEvaluator, Format, conform, copies, positions};

/// The body of a replay that was recognised only by a former declaration of its table.
pub struct FormerReading<'a> {
    pub format: Format,
    pub body: &'a Bytes,
    /// When the batch was first saved.
    pub saved_at: Snapshot,
}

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
        former: Option<FormerReading<'_>>,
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
        rows.retain(|&row| table.limit.0 <= keys.times[row as usize]);
        if rows.is_empty() {
            return Ok(receipt);
        }
        let reread = match former {
            Some(former) => self.read_as_declared_now(table, replay, former).await?,
            None => None,
        };
        let parcel = reread.as_ref().map_or(replay, |(parcel, _)| parcel);
        let mut copier = Copier::new(self, table, parcel, Transfer::Produced).await?;
        copier.rest = Some(Rest { rows, beside });
        self.copy_and_commit(copier, None, None).await
    }

    /// Holds a replay's rows to the table's present rules. If a column has been retyped or filled since they
    /// were saved, they lack its values, and it gives the body as a new batch would be read instead.
    async fn read_as_declared_now(
        &self,
        table: &Arc<Table>,
        replay: &Parcel,
        FormerReading { format, body, saved_at }: FormerReading<'_>,
    ) -> Result<Option<(Parcel, Option<Reservation>)>> {
        let (spec, then, catalog) =
            (&table.spec, table.column_names_at(saved_at), self.ledger.catalog());
        let (old, added): (Vec<_>, Vec<_>) =
            spec.shown().into_iter().map(|(at, _)| at).partition(|&at| at < then.len());
        let is_filled = table.spec_with_types_at(saved_at).is_some()
            || spec.declared.last_filled >= Some(then.len())
            || added.iter().any(|&at| spec.rules(at).default.is_some());
        let read = async {
            if !is_filled {
                let (CheckEvaluator(test), table, copy) =
                    (self.config.checks.clone(), table.clone(), replay.copy.clone());
                let check = move || {
                    let rows = copies::read(&table.spec, Reader::new(&copy))?;
                    let shown = Vec::from_iter(table.spec.shown().into_iter().map(|(at, _)| at));
                    let rows = rows.project(&shown).map_err(|_| Error::met_a_bug())?;
                    test(&table, &catalog, &conform(&table.spec, &rows, 0)?)
                };
                return self.host.bulk_of(replay.heap_bytes(), check).await.map(|()| None);
            } else if old.iter().any(|&at| then[at] != spec.columns[at].name) {
                return Err(Error::new(Code::BadRow, "columns have been both renamed and filled"));
            }
            let (mut parcel, reservation) =
                self.packer.pack(table, catalog, &replay.batch, format, body).await?;
            let (batch_digest, batch_rows) = (replay.digest, replay.rows);
            let positions = (0..batch_rows).collect();
            parcel.within = Some(Arc::new(Within { batch_digest, batch_rows, positions }));
            Ok(Some((parcel, reservation)))
        };
        match read.await {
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
