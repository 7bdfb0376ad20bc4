//! Copy, then commit, until the ledger has decided about the batch.
//!
//! Every try is a new attempt, under the layout as it is then. Whatever an earlier try left on some
//! disks was never committed, so it does not count and will be collected.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{ControlFlow, Range},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use arrow::array::{ArrayRef, RecordBatch};
use bytes::Bytes;
use tallyfold_ledger::{Clause, Commit, Outcome, Parts};
use tallyfold_model::{
    Attempt, BatchId, ClusterKey, Code, Digest, Error, NodeId, PartitionId, Result,
    RetentionWatermark, Shard, Snapshot, Table, WriterId, ZoneMap,
};
use tokio::time::sleep;

use super::{
    Receipt, Shared,
    delta::LikelyForm,
    floor::unlisted,
    homes::main_key,
    parts::{Rest, Within},
    pieces::Try,
    place::place,
    routing::{BatchKeys, Share},
    timetable::{CommitTiming, Slot},
    verdict::conflict,
    window::Permit,
    writer::OpenAttempt,
};

const MOST_TRIES: u32 = 6;
const OVERLOAD_PAUSE: Duration = Duration::from_millis(250);

/// A checked batch, or a part of one, ready to travel.
#[derive(Clone)]
pub struct Parcel {
    pub batch: BatchId,
    pub digest: Digest,
    pub rows: u32,
    pub zone_map: ZoneMap,
    /// See [`main_key`].
    pub main_key: Option<ClusterKey>,
    pub copy: Bytes,
    /// What that was coded for.
    pub form: LikelyForm,
    /// Present for a whole batch of a keyed table.
    pub keys: Option<Arc<BatchKeys>>,
    /// Present if such a batch is restored without some of the rows that were sent.
    pub within: Option<Arc<Within>>,
    /// Present for a whole batch whose rows expire by their own times.
    pub times: Option<ArrayRef>,
    /// See [`Receipt::expired_rows`].
    pub expired_rows: u32,
    /// Present if it is of a backup: the node at which it counts as having entered.
    pub restored_at: Option<NodeId>,
}

impl Parcel {
    /// `rows` have the table's schema.
    pub fn of(table: &Table, batch: BatchId, rows: RecordBatch) -> Result<Self> {
        Self::in_form(LikelyForm::Whole, table, batch, rows)
    }

    /// The same with a copy that may travel in another form.
    pub fn in_form(
        form: LikelyForm,
        table: &Table,
        batch: BatchId,
        rows: RecordBatch,
    ) -> Result<Self> {
        let keys = table.is_keyed().then(|| BatchKeys::of(table, &rows)).transpose()?;
        let times = table.spec.row_expiry_column().map(|at| rows.column(at).clone());
        let parcel =
            Self { keys: keys.map(Arc::new), times, ..Self::unkeyed(form, table, batch, rows)? };
        Ok(Self { expired_rows: parcel.rows_expired_in(table), ..parcel })
    }

    /// A keyed table leaves those out. Any other stores them, and its watermark hides them.
    fn rows_expired_in(&self, table: &Table) -> u32 {
        self.rows_below(if table.is_keyed() { table.limit } else { table.watermark })
    }

    /// How many of its rows a watermark hides, if they expire by their own times.
    pub(super) fn rows_below(&self, least: RetentionWatermark) -> u32 {
        let times = self.times.as_ref().filter(|_| self.begins_below(least));
        times.map_or(0, |times| least.spares(times).false_count() as u32)
    }

    pub fn begins_below(&self, limit: RetentionWatermark) -> bool {
        self.zone_map.times.is_some_and(|times| times.first < limit.0)
    }

    /// The same for rows that need no routing.
    pub fn unkeyed(
        form: LikelyForm,
        table: &Table,
        batch: BatchId,
        rows: RecordBatch,
    ) -> Result<Self> {
        let zone_map = ZoneMap::of(&table.spec, &rows);
        let main_key = main_key(table, &rows, &zone_map.keys);
        let rows = table.stored_form(rows);
        Ok(Self {
            batch,
            digest: tallyfold_codec::digest(&rows),
            rows: rows.num_rows() as u32,
            zone_map,
            main_key,
            copy: form.encode(&rows)?,
            form,
            keys: None,
            within: None,
            times: None,
            expired_rows: 0,
            restored_at: None,
        })
    }

    /// About the memory that it takes while it is saved, with the parts that may be cut from it.
    pub fn heap_bytes(&self) -> usize {
        const ROUTING_BYTES: usize = 32;
        let routed = self.copy.len() + ROUTING_BYTES * self.rows as usize;
        self.copy.len() + self.keys.as_ref().map_or(0, |_| routed)
    }
}

/// What kind of batch is copied.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Transfer {
    /// One that a producer has sent. It may travel as a delta, and is committed at once.
    Produced,
    /// One of a transaction, which may see its table otherwise than the replicas do.
    Staged,
}

/// A batch that is durable on its replicas, who keep it for as long as this value lives.
pub struct Copies {
    pub parts: Parts,
    /// One for each part.
    pub attempts: Vec<OpenAttempt>,
}

/// The tries at making one batch durable.
pub struct Copier<'a> {
    pub(super) intake: &'a Shared,
    pub table: &'a Arc<Table>,
    pub parcel: &'a Parcel,
    /// The table with its retention as that was last heard of.
    pub latest: Arc<Table>,
    /// Given if only these rows are to be saved.
    pub rest: Option<Rest>,
    /// How the last try has divided a batch of a keyed table.
    pub shares: Vec<Share>,
    /// Names for the first try, which were taken beforehand to keep the batch's place in some order.
    pub reserved: Vec<OpenAttempt>,
    /// Given if all its tries must take their names from these serials of a writer, for the same reason.
    pub names: Option<(WriterId, Range<u64>)>,
    /// Whether it waits for owners that are behind, since its sender could not send just this batch again.
    pub is_patient: bool,
    pub(super) transfer: Transfer,
    home: Option<PartitionId>,
    tries: Range<u32>,
    pub(super) failures: BTreeMap<PartitionId, u32>,
    /// The regions that have had no room for a restored batch, which then goes to another.
    pub(super) full_regions: BTreeSet<String>,
    /// Given if the first try is kept for a beat.
    pub(super) slot: Option<Slot>,
    /// The first try, if it has [begun ahead](Self::begin_ahead).
    pub(super) begun: Option<Try<'a>>,
}

impl<'a> Copier<'a> {
    pub(super) async fn new(
        intake: &'a Shared,
        table: &'a Arc<Table>,
        parcel: &'a Parcel,
        transfer: Transfer,
    ) -> Result<Self> {
        // A successor stays beside its batch, so that a loss which frees the identity takes the rows too.
        let home = if let Some((_, first)) = parcel.batch.succeeded()
            && let Some((partition, _)) = intake.ledger.find(table.id, &first).await?
        {
            Some(partition)
        } else {
            intake.home(table, parcel).await?
        };
        Ok(Self {
            intake,
            table,
            parcel,
            latest: table.clone(),
            rest: None,
            shares: Vec::new(),
            reserved: Vec::new(),
            names: None,
            is_patient: transfer == Transfer::Staged,
            transfer,
            home,
            tries: 0..MOST_TRIES,
            failures: BTreeMap::new(),
            full_regions: BTreeSet::new(),
            slot: None,
            begun: None,
        })
    }

    /// The same as [`Self::copy`], unless the ledger has a verdict that needs no copies.
    async fn copy_unless_barred(
        &mut self,
        clause: Option<&Clause>,
    ) -> Result<ControlFlow<Outcome, Copies>> {
        if self.may_have_erased_rows()
            && let Some(verdict) = Box::pin(self.verdict_if_barred(clause)).await?
        {
            return Ok(ControlFlow::Break(verdict));
        }
        self.copy().await.map(ControlFlow::Continue)
    }

    /// Makes the batch durable under new attempts: in some partition, or in the owners of its keys.
    pub async fn copy(&mut self) -> Result<Copies> {
        let Self { intake, parcel, .. } = *self;
        let mut last_error = kept_changing();
        while let Some(tries) = self.tries.next() {
            let this_try = match self.begun.take() {
                Some(begun) => begun,
                None => self.begin_try().await?,
            };
            let layout = intake.ledger.layout();
            let (id, error) = match self.finish_try(&this_try, tries).await {
                Ok(mut others) => {
                    let beside = self.rest.as_ref().map(|rest| rest.beside);
                    let parts = Parts { first: others.remove(0), others, beside };
                    // A partition's epoch vouches for every earlier rise of the watermark, so the
                    // receipt must count the rows that those hide. A keyed batch has left them out.
                    if !self.table.is_keyed() && self.table.spec.expires_by_row() {
                        self.refresh_table();
                    }
                    return Ok(Copies { parts, attempts: this_try.attempts });
                }
                Err((_, error)) if error.code == Code::SerializationFailure => return Err(error),
                Err((_, error))
                    if error.code == Code::Overloaded
                        && parcel.keys.is_some()
                        && self.is_patient =>
                {
                    self.tries.start = tries;
                    sleep(OVERLOAD_PAUSE).await;
                    continue;
                }
                Err(failure) => failure,
            };
            last_error = error.at(format_args!("too few replicas of partition {id} took it"));
            if last_error.code == Code::Disk && parcel.restored_at.is_some() {
                let region = layout.partitions.get(&id).map(|it| layout.region_of(it).into());
                self.full_regions.extend(region);
            }
            // No other partition can take an owner's rows, and a producer can wait better than we can.
            let must_wait = parcel.keys.is_some() && parcel.rows > 0 && !intake.seems_to_reach(id);
            let is_full = last_error.code == Code::Disk;
            if must_wait && intake.raise_alarm(id, &layout).await
                || (must_wait || is_full) && self.take_over_from(id, is_full).await
            {
                continue;
            } else if must_wait && self.transfer == Transfer::Produced {
                let cause = last_error.message;
                return Err(Error::unavailable(format!("{cause}, and it owns keys of this batch")));
            } else if last_error.code == Code::UnknownTable {
                break;
            }
            *self.failures.entry(id).or_insert(0) += 1;
            sleep(Duration::from_millis(20) * tries).await;
        }
        Err(last_error)
    }

    fn refresh_table(&mut self) {
        if let Some(now) = self.intake.ledger.catalog().tables.get(&self.table.id) {
            self.latest = now.clone();
        }
    }

    /// The best partition for rows that may go to any.
    pub fn place(&self) -> Result<PartitionId> {
        let layout = self.intake.ledger.layout();
        let handicap = |id, it: &_| {
            let is_in_full_region = self.full_regions.contains(layout.region_of(it));
            (!self.intake.seems_reachable(it), is_in_full_region, self.failures.get(&id).copied())
        };
        let entry = self.parcel.restored_at.unwrap_or(self.intake.net.me());
        let (entry, home) =
            if self.full_regions.is_empty() { (Some(entry), self.home) } else { (None, None) };
        let placed = place(&layout, entry, home, &self.parcel.batch, handicap);
        placed.map(|(id, _)| id).ok_or_else(|| Error::unavailable("the cluster has no workers"))
    }
}

pub fn kept_changing() -> Error {
    Error::unavailable("the cluster kept changing under this batch")
}

impl Shared {
    /// Fails with `SerializationFailure` if the table has been altered since the batch was read.
    pub(super) async fn write(
        &self,
        table: &Arc<Table>,
        parcel: &Parcel,
        clause: Option<&Clause>,
        permit: Permit<'_>,
    ) -> Result<Receipt> {
        let copier = Copier::new(self, table, parcel, Transfer::Produced).await?;
        self.copy_and_commit(copier, clause, Some(permit)).await
    }

    pub(super) async fn copy_and_commit(
        &self,
        mut copier: Copier<'_>,
        clause: Option<&Clause>,
        mut permit: Option<Permit<'_>>,
    ) -> Result<Receipt> {
        let Copier { table, parcel, .. } = copier;
        let (producer, beat) = (&parcel.batch.producer, self.ledger.beat());
        let mut departure = self.timetable.plan(producer, parcel.copy.len(), beat);
        if parcel.keys.is_some() && departure.is_kept() && !self.window.is_full() {
            Box::pin(copier.begin_ahead()).await?;
            departure.put_off_if_late(self.ledger.beat());
        }
        copier.slot = departure.wait_to_copy().await;
        let copied = match &mut permit {
            Some(permit) => {
                let standing = permit.standing(parcel);
                // A backlog's claims wait for its place, or those of live batches would queue behind them.
                if !standing.is_backlog {
                    Box::pin(copier.route_ahead()).await?;
                }
                permit.copy(standing, Box::pin(copier.copy_unless_barred(clause))).await?
            }
            None => Box::pin(copier.copy_unless_barred(clause)).await?,
        };
        let mut copies = match copied {
            ControlFlow::Continue(copies) => copies,
            ControlFlow::Break(Outcome::Duplicate(snapshot)) => {
                return Ok(Receipt::of_duplicate(table, snapshot, parcel));
            }
            ControlFlow::Break(_) => return Err(conflict(&parcel.batch)),
        };
        if let Some(permit) = &mut permit {
            self.await_turns(&copies.parts, permit).await?;
        }
        if permit.as_ref().is_some_and(Permit::is_awaited) {
            departure.hurry();
        }
        loop {
            let timing = departure.copied();
            let provisional =
                copier.shares.iter().flat_map(|it| &it.provisional).copied().collect();
            let parts = copies.parts.clone();
            match self.ledger.commit(&self.net, parts, clause.cloned(), provisional, timing).await?
            {
                Outcome::Saved(snapshot) => {
                    copies.attempts.iter().for_each(OpenAttempt::committed);
                    permit.into_iter().for_each(Permit::committed);
                    self.counts.further_parts.fetch_add(copies.parts.others.len() as u64, Relaxed);
                    self.note_parts(&copies.parts);
                    parcel.keys.iter().for_each(|keys| copier.note_visitors(keys));
                    let expired_rows = parcel.rows_expired_in(&copier.latest);
                    return Ok(Receipt { expired_rows, ..Receipt::new(snapshot, parcel, false) });
                }
                Outcome::Duplicate(snapshot) => {
                    return Ok(Receipt::of_duplicate(table, snapshot, parcel));
                }
                Outcome::Conflict => return Err(conflict(&parcel.batch)),
                Outcome::MayRepeatExpired(code) => {
                    return Err(unlisted(table, &parcel.batch, code));
                }
                Outcome::Stale => {
                    self.ledger.newest().await?;
                    copier.refresh_table();
                }
                Outcome::Fenced => self.ledger.was_fenced(copies.parts.first.attempt).await,
                Outcome::Misrouted(at) => {
                    self.counts.misrouted_commits.fetch_add(1, Relaxed);
                    if copier.reroute(&mut copies, at).await? {
                        copier.tries.next().ok_or_else(kept_changing)?;
                        continue;
                    }
                }
            }
            drop(copies);
            copies = copier.copy().await?;
        }
    }

    /// Has the ledger judge a batch with a clause, when it has one of that identity. No copy is made,
    /// so the attempt is one that no writer can have, and that can never be committed.
    pub(super) async fn replay(
        &self,
        table: &Table,
        partition: PartitionId,
        parcel: &Parcel,
        clause: Option<&Clause>,
    ) -> Result<Receipt> {
        let shard = Shard { table: table.id, partition };
        let Parcel { batch, digest, rows, zone_map, .. } = parcel.clone();
        let attempt = Attempt { writer: WriterId(0), serial: 0 };
        let epoch = Snapshot::EMPTY;
        let commit = Commit {
            shard,
            epoch,
            batch: batch.clone(),
            attempt,
            digest,
            rows,
            zone_map,
            route: None,
        };
        match self
            .ledger
            .commit(&self.net, commit.into(), clause.cloned(), [].into(), CommitTiming::unplanned())
            .await?
        {
            Outcome::Duplicate(snapshot) => Ok(Receipt::of_duplicate(table, snapshot, parcel)),
            Outcome::Conflict => Err(conflict(&batch)),
            _ => Err(Error::unavailable(format!(
                "batch {batch} has just ceased to count; send it again"
            ))),
        }
    }
}
