//! Restoring the batches of a keyed table, whose order decides which rows count.
//!
//! One commit for each batch would take a tick of the ledger for each. So a run of batches is copied at
//! once, under attempts that rise, and committed by one transaction. A restore that is interrupted, or
//! has a rival, thus always leaves the first so many batches.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tallyfold_host::Reservation;
use tallyfold_ledger::{Ledger, Staged, Step};
use tallyfold_model::{BatchId, Code, Error, Part, Result, Snapshot, Table};

use super::{
    Intake, Original,
    parts::{Rest, Within},
    write::{Copier, Copies, Parcel, Transfer},
    writer::OpenAttempt,
};
use crate::{budget, positions};

const BATCHES_AT_ONCE: usize = 32;
/// How often in a row the ledger may refuse a run.
const MOST_REFUSALS: usize = 6;

/// What a backup has of one batch of a keyed table.
#[derive(Serialize, Deserialize)]
pub struct KeyedBatch {
    /// Its identity.
    pub batch: BatchId,
    /// Present if it has lost rows to a removal or to their age.
    pub original: Option<Original>,
    /// Present if these are not all the rows that were sent.
    pub part: Option<Part>,
    /// How many of the table's columns the body has.
    pub columns: usize,
    /// See [`Intake::restore`].
    pub body: Bytes,
}

/// What has become of a [`KeyedBatch`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Restored {
    /// It counts, less so many rows that have passed their retention.
    Saved(u32),
    /// All of it has passed its retention.
    Expired,
}

/// How a batch stands to those that the table has.
enum Standing {
    New(Box<Copies>, Restored),
    /// It has rows that the saved parts of its identity lack, the last of which has this snapshot.
    Beside(Snapshot),
    Decided(Restored),
}

impl Intake {
    /// Saves some batches, in their order and after all that the table has. It is safe to repeat.
    pub async fn restore_in_order(
        &self,
        ledger: &Ledger,
        name: &str,
        batches: &[KeyedBatch],
    ) -> Result<Vec<Restored>> {
        let _reservation =
            budget::admit(&self.0.budget, batches.iter().map(|it| it.body.len()).sum())?;
        let (mut restored, mut refusals) = (Vec::new(), 0);
        while restored.len() < batches.len() {
            ledger.newest_at_once().await?;
            let table = ledger.catalog().table(name)?.clone();
            if !table.is_keyed() {
                return Err(Error::new(Code::BadRequest, format!("{name:?} has no primary key")));
            }
            match self.restore_run(ledger, &table, &batches[restored.len()..]).await {
                Ok(run) => restored.extend(run),
                Err(it) if it.code == Code::SerializationFailure && refusals < MOST_REFUSALS => {
                    refusals += 1;
                }
                Err(error) if error.code == Code::InDoubt => return Err(error.after_lost_answer()),
                Err(error) => return Err(error),
            }
        }
        Ok(restored)
    }

    /// Restores the first of some batches, and as many more as one transaction can.
    async fn restore_run(
        &self,
        ledger: &Ledger,
        table: &Arc<Table>,
        batches: &[KeyedBatch],
    ) -> Result<Vec<Restored>> {
        let mut identities = BTreeSet::new();
        let distinct = batches.iter().take_while(|it| identities.insert(&it.batch));
        let staging = Vec::from_iter(distinct.map(|it| self.stage_restored(ledger, table, it)));
        let standings: Vec<_> =
            stream::iter(staging).buffered(BATCHES_AT_ONCE).try_collect().await?;

        let (mut restored, mut run) = (Vec::new(), Vec::<Copies>::new());
        for standing in standings {
            let last = run.last().map(|copies| copies.parts.first.attempt);
            match standing {
                Standing::Decided(decided) => restored.push(decided),
                Standing::New(copies, saved) if last < Some(copies.parts.first.attempt) => {
                    run.push(*copies);
                    restored.push(saved);
                }
                Standing::Beside(beside) if restored.is_empty() => {
                    return Ok(vec![self.restore_rest(table, &batches[0], beside).await?]);
                }
                // The batches so far must be committed first.
                Standing::New(..) | Standing::Beside(_) => break,
            }
        }
        if run.is_empty() {
            return Ok(restored);
        }
        let commits = Vec::from_iter(run.iter().flat_map(|copies| copies.parts.iter().cloned()));
        let insert = Step::Insert {
            id: table.id,
            name: table.spec.name.clone(),
            tightenings: table.spec.declared.tightenings,
        };
        ledger.transact_with(insert.into(), Staged { commits, ..Staged::default() }).await?;
        run.iter().flat_map(|copies| &copies.attempts).for_each(OpenAttempt::committed);
        Ok(restored)
    }

    async fn stage_restored(
        &self,
        ledger: &Ledger,
        table: &Arc<Table>,
        batch: &KeyedBatch,
    ) -> Result<Standing> {
        let reserved = self.0.reserve_attempts(table).await?;
        let saved = ledger.find_parts(table.id, &batch.batch).await?;
        let (parcel, _reservation) = self.pack_keyed(table, batch).await?;
        let restored = Restored::Saved(parcel.expired_rows);
        let Some((_, last)) = saved.last() else {
            let mut copier = Copier::new(&self.0, table, &parcel, Transfer::Staged).await?;
            copier.reserved = reserved;
            return match copier.copy().await {
                Err(error) if error.code == Code::Expired => {
                    Ok(Standing::Decided(Restored::Expired))
                }
                copies => Ok(Standing::New(copies?.into(), restored)),
            };
        };
        let Some(within) = &parcel.within else { return Ok(Standing::Decided(restored)) };
        let lacking = positions::lacking(saved.iter().map(|(_, it)| it), within.batch_rows)?;
        let lacking = lacking.unwrap_or_default();
        let is_missing = within.positions.iter().all(|it| lacking.binary_search(it).is_ok());
        Ok(match is_missing && parcel.expired_rows < parcel.rows {
            true => Standing::Beside(last.snapshot),
            false => Standing::Decided(restored),
        })
    }

    /// Saves a part that had been given up and sent again, and so came later than the rest of its batch.
    async fn restore_rest(
        &self,
        table: &Arc<Table>,
        batch: &KeyedBatch,
        beside: Snapshot,
    ) -> Result<Restored> {
        let (parcel, _reservation) = self.pack_keyed(table, batch).await?;
        let mut copier = Copier::new(&self.0, table, &parcel, Transfer::Produced).await?;
        copier.is_patient = true;
        copier.rest = Some(Rest { rows: (0..parcel.rows).collect(), beside });
        Ok(Restored::Saved(self.0.copy_and_commit(copier, None, None).await?.expired_rows))
    }

    async fn pack_keyed(
        &self,
        table: &Table,
        restored: &KeyedBatch,
    ) -> Result<(Parcel, Option<Reservation>)> {
        let KeyedBatch { batch, original, part, columns, body } = restored;
        let (mut parcel, reservation) =
            self.pack_restored(table, batch, *columns, *original, body).await?;
        if let Some(part) = part {
            let positions = positions::of(part, parcel.rows as usize)?;
            let Part { batch_digest, batch_rows, .. } = *part;
            parcel.within = Some(Arc::new(Within { batch_digest, batch_rows, positions }));
        }
        Ok((parcel, reservation))
    }
}
