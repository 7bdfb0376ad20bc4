//! Restoring the batches of a keyed table, whose order decides which rows count.
//!
//! One commit for each batch would take a tick of the ledger for each. So a run of batches is copied at
//! once, under attempts that rise, and committed by one transaction. A restore that is interrupted, or
//! has a rival, thus always leaves the first so many batches.
//!
//! A gateway names the attempts and commits them. Any node may make the copies.

use std::{collections::BTreeSet, num::NonZeroU64, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize};
use tallyfold_host::Reservation;
use tallyfold_ledger::{Ledger, LogPosition, Parts, Staged, Step};
use tallyfold_model::{
    Attempt, BatchId, Code, Entry, Error, Part, PartitionId, Result, Snapshot, Table, TableId,
    WriterId,
};

use super::{
    Intake, Original,
    ledger::LedgerClient,
    parts::{Rest, Within},
    write::{Copier, Parcel, Transfer},
    writer::OpenAttempt,
};
use crate::{budget, positions};

const BATCHES_AT_ONCE: usize = 32;
/// How often in a row the ledger may refuse a run.
const MOST_REFUSALS: usize = 6;
/// A batch has names for so many tries in every partition. One that waits for its owners makes four in a second.
const NAMED_TRIES: u64 = 128;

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
    /// The region that is to have its new keys. Otherwise that is this node's.
    #[serde(skip)]
    pub region: Option<String>,
}

/// What has become of a [`KeyedBatch`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Restored {
    /// It counts, less so many rows that have passed their retention.
    Saved(u32),
    /// All of it has passed its retention.
    Expired,
}

/// Some batches that one transaction is to commit, in their order.
pub struct RestoredRun {
    /// The table.
    pub table: Arc<Table>,
    /// One for each batch.
    pub tickets: Vec<Ticket>,
    /// Keeps all their names from being fenced.
    attempts: OpenAttempt,
}

/// All that a node needs to copy one batch of a run. It must be used only once.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ticket {
    names: (WriterId, Range<u64>),
    /// The parts that the table has under its identity.
    saved: Vec<Entry>,
    /// Whether all batches before it are committed.
    is_next: bool,
}

/// How a batch stands to those that the table has.
#[derive(Serialize, Deserialize)]
pub struct Standing {
    batch: BatchId,
    /// It is not known of a batch that must wait until all before it are committed.
    restored: Option<Restored>,
    /// Its copies, if it is new, with the positions in the ledger's log that their owners rest on.
    copies: Option<(Parts, BTreeSet<LogPosition>)>,
    /// See [`Original::replacement`].
    replacement: Option<u64>,
}

impl Standing {
    /// The partition that has taken most of its rows, if it is new.
    pub fn main_partition(&self) -> Option<PartitionId> {
        Some(self.copies.as_ref()?.0.iter().max_by_key(|part| part.rows)?.shard.partition)
    }
}

impl RestoredRun {
    /// Commits its batches as far as it can, and says what has become of those. `SerializationFailure` if they
    /// must be copied again.
    pub async fn commit(self, ledger: &Ledger, standings: &[Standing]) -> Result<Vec<Restored>> {
        let restored = Vec::from_iter(standings.iter().map_while(|it| it.restored));
        let (table, standings) = (&self.table, &standings[..restored.len()]);
        let copies = standings.iter().filter_map(|it| it.copies.as_ref());
        let commits = Vec::from_iter(copies.clone().flat_map(|(parts, _)| parts.iter().cloned()));
        let provisional = copies.flat_map(|(_, positions)| positions).copied().collect();
        if !ledger.holds(&provisional).await? {
            return Err(Error::new(
                Code::SerializationFailure,
                "the owners of its keys have changed",
            ));
        }
        if !commits.is_empty() {
            let (name, tightenings) = (table.spec.name.clone(), table.spec.declared.tightenings);
            let insert = Step::Insert { id: table.id, name, tightenings };
            let staged = Staged { commits, ..Staged::default() };
            ledger.transact_with(insert.into(), staged).await.map_err(|error| {
                match error.code {
                    Code::InDoubt => error.after_lost_answer(),
                    _ => error,
                }
            })?;
        }
        self.attempts.committed();
        let removals = ledger.removals(table.id);
        let saved = standings.iter().filter(|it| matches!(it.restored, Some(Restored::Saved(_))));
        let retractions = saved.filter_map(|it| {
            Some(removals.retract_as_replaced(&it.batch, NonZeroU64::new(it.replacement?)))
        });
        try_join_all(Vec::from_iter(retractions)).await.map(|_| restored)
    }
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
        while let rest @ [_, ..] = &batches[restored.len()..] {
            let identities = Vec::from_iter(rest.iter().map(|it| &it.batch));
            let run = self.begin_restored_run(name, &identities, true).await?;
            let stage = |(batch, ticket)| self.stage_restored(&run.table, batch, ticket);
            let staging = Vec::from_iter(rest.iter().zip(&run.tickets).map(stage));
            let staging = stream::iter(staging).buffered(BATCHES_AT_ONCE).try_collect::<Vec<_>>();
            let outcome = match staging.await {
                Ok(standings) => run.commit(ledger, &standings).await,
                Err(error) => Err(error),
            };
            match outcome {
                Err(it) if it.code == Code::SerializationFailure && refusals < MOST_REFUSALS => {
                    refusals += 1;
                }
                outcome => restored.extend(outcome?),
            }
        }
        Ok(restored)
    }

    /// On a gateway, begins a run with the first of some batches, and as many more as one transaction can have.
    /// `is_next` says that all batches before those are committed.
    pub async fn begin_restored_run(
        &self,
        name: &str,
        batches: &[&BatchId],
        is_next: bool,
    ) -> Result<RestoredRun> {
        let LedgerClient::Gateway { ledger, writer } = &self.0.ledger else {
            return Err(Error::met_a_bug());
        };
        if is_next {
            ledger.newest_at_once().await?;
        }
        let table = ledger.catalog().table(name)?.clone();
        if !table.is_keyed() {
            return Err(Error::new(Code::BadRequest, format!("{name:?} has no primary key")));
        }
        let mut identities = BTreeSet::new();
        let distinct = Vec::from_iter(batches.iter().take_while(|it| identities.insert(**it)));
        let each = NAMED_TRIES * ledger.layout().partitions.len().max(1) as u64;
        let attempts = writer.begin_run(each * distinct.len() as u64).await?;
        let (Attempt { writer, serial }, mut tickets) = (attempts.name, Vec::new());
        for (nth, batch) in (0..).zip(distinct) {
            let saved = ledger.find_parts(table.id, batch).await?;
            tickets.push(Ticket {
                names: (writer, serial + nth * each..serial + (nth + 1) * each),
                saved: saved.into_iter().map(|(_, entry)| entry).collect(),
                is_next: is_next && nth == 0,
            });
        }
        Ok(RestoredRun { table, tickets, attempts })
    }

    /// The table of a run, on a node that is to copy some of its batches. That node first learns of the columns
    /// that the restore has just added, and of all that the ledger had by a snapshot, if one is given.
    pub async fn restored_table(&self, id: TableId, since: Option<Snapshot>) -> Result<Arc<Table>> {
        self.0.ledger.newest().await?;
        if let Some(since) = since {
            self.0.hear_of_cessions(id, since).await?;
        }
        let unknown = || Error::new(Code::SerializationFailure, "the table is not known here");
        self.0.ledger.catalog().tables.get(&id).cloned().ok_or_else(unknown)
    }

    /// Copies one batch of a run, unless the table has it.
    pub async fn stage_restored(
        &self,
        table: &Arc<Table>,
        batch: &KeyedBatch,
        Ticket { names, saved, is_next }: &Ticket,
    ) -> Result<Standing> {
        let (parcel, reservation) = self.pack_keyed(table, batch).await?;
        let standing = |restored| Standing {
            batch: batch.batch.clone(),
            restored,
            copies: None,
            replacement: batch.original.and_then(|it| it.replacement),
        };
        let as_saved = standing(Some(Restored::Saved(parcel.expired_rows)));
        let Some(last) = saved.last() else {
            let mut copier = Copier::new(&self.0, table, &parcel, Transfer::Staged).await?;
            copier.names = Some(names.clone());
            let parts = match copier.copy().await {
                Err(it) if it.code == Code::Expired => {
                    return Ok(standing(Some(Restored::Expired)));
                }
                copies => copies?.parts,
            };
            let provisional = copier.shares.iter().flat_map(|it| &it.provisional).copied();
            return Ok(Standing { copies: Some((parts, provisional.collect())), ..as_saved });
        };
        let Some(within) = &parcel.within else { return Ok(as_saved) };
        let lacking = positions::lacking(saved.iter(), within.batch_rows)?.unwrap_or_default();
        let is_missing = within.positions.iter().all(|it| lacking.binary_search(it).is_ok());
        if !is_missing || parcel.expired_rows >= parcel.rows {
            return Ok(as_saved);
        }
        drop((parcel, reservation));
        Ok(standing(match is_next {
            true => Some(self.restore_rest(table, batch, last.snapshot).await?),
            false => None,
        }))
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
        let KeyedBatch { batch, original, part, columns, body, region } = restored;
        let (mut parcel, reservation) =
            self.pack_restored(table, batch, *columns, *original, region.as_deref(), body).await?;
        if let Some(part) = part {
            let positions = positions::of(part, parcel.rows as usize)?;
            let Part { batch_digest, batch_rows, .. } = *part;
            parcel.within = Some(Arc::new(Within { batch_digest, batch_rows, positions }));
        }
        Ok((parcel, reservation))
    }
}
