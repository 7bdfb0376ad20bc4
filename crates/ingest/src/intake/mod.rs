//! Saving a batch, on a gateway or a worker: admit, check, place, copy, commit, acknowledge.
//!
//! Both take the same steps, and differ only in how they reach the [`ledger`]. A batch is cheapest at
//! one of its own replicas, which has two copies to send and not three, so producers get a [`hint`].
//!
//! The rows of a keyed table are not placed, but [routed](route) to their keys' owners in [`parts`].
//!
//! The node's view of the ledger may be behind. A new batch needs no more
//! than that, since the ledger refuses a commit that rests on an old table or layout. Any *other*
//! verdict (no such table, a bad row, a duplicate) might be about a table that has since been made
//! anew, so it is given only after a look at the newest snapshot.

pub(crate) mod backlog;
mod bulk;
mod clock;
mod delta;
mod floor;
mod hint;
mod homes;
mod known_owners;
mod ledger;
mod lost_parts;
mod movers;
mod owner_cache;
mod pack;
mod parts;
mod pieces;
mod place;
mod quorum;
mod relayed;
mod relayed_keys;
mod relayed_parts;
mod restore;
mod restore_keyed;
mod route;
mod routing;
mod stage;
mod study;
mod timetable;
mod value_lists;
mod visitors;
mod window;
mod write;
pub(crate) mod writer;

use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use parking_lot::RwLock;
use tallyfold_host::{Budget, Host};
use tallyfold_ledger::{Clause, Ledger, Locker, too_old};
use tallyfold_model::{BatchId, Code, Error, Result, Snapshot, Table};
use tallyfold_net::Net;
use tallyfold_store::Store;

pub(crate) use self::routing::KEYS_IN_A_COMMAND;
use self::{
    delta::DeltaEncoder, hint::Urls, homes::LastBatches, ledger::LedgerClient,
    owner_cache::OwnerCache, pack::Packer, relayed::Relayed, stage::SqlProducer,
    timetable::Timetable, value_lists::Allowances, visitors::Visitors, window::Window,
    write::Parcel, writer::Writer,
};
pub use self::{
    relayed::with_token,
    restore::Original,
    restore_keyed::{KeyedBatch, Restored, RestoredRun, Standing, Ticket},
    route::RoutingCounts,
    stage::{Provenance, StagedBatch},
    writer::CopiedRows,
};
use crate::{
    Config, Dictionaries, Format, Relay,
    budget::{admit, admit_growth},
    expiry::Coordinator,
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
    fn of_duplicate(table: &Table, saved: Snapshot, replay: &Parcel) -> Self {
        let expired_rows = replay.expired_rows.max(replay.rows_below(table.watermark_of(saved)));
        Self { expired_rows, ..Self::new(saved, replay, true) }
    }

    fn new(snapshot: Snapshot, batch: &Parcel, duplicate: bool) -> Self {
        Self { snapshot, rows: batch.rows, duplicate, expired_rows: batch.expired_rows }
    }
}

/// Takes batches. Cheap to clone. Its calls wait for as long as the ledger is out of reach, so the
/// caller sets a timeout; dropping one at any point does no harm.
#[derive(Clone)]
pub struct Intake(Arc<Shared>);

struct Shared {
    /// For work that outlasts a request.
    this: Weak<Self>,
    config: Config,
    host: Host,
    net: Net,
    ledger: LedgerClient,
    urls: Urls,
    packer: Packer,
    /// A restored batch may have been as large as a new one can be, here or by default, and is paid
    /// for both as Arrow and as rows. It has the packer's budget.
    restorer: Packer,
    deltas: DeltaEncoder,
    budget: Budget,
    window: Window,
    timetable: Timetable,
    stragglers: Budget,
    /// For the rows that open transactions have yet to stage.
    buffers: Budget,
    sql_producer: SqlProducer,
    /// That of a worker, once it is open.
    store: OnceLock<Store>,
    owners: RwLock<OwnerCache>,
    counts: RoutingCounts,
    clock: clock::VotersClock,
    visitors: Visitors,
    last_batches: LastBatches,
    allowances: Allowances,
}

impl Intake {
    /// Starts taking batches on a gateway, and relaying the commits of workers. It has `dictionaries` if it
    /// is a worker too.
    pub fn on_gateway(
        config: &Config,
        host: Host,
        net: Net,
        ledger: Ledger,
        dictionaries: Option<Dictionaries>,
    ) -> Self {
        let writer = Writer::start(&host, net.clone(), ledger.clone(), config.erasure_grace());
        relayed::serve(&net, &ledger, &writer);
        relayed_keys::serve(&net, &ledger);
        backlog::serve(&host, &net, &ledger);
        let ledger = LedgerClient::Gateway { ledger, writer };
        let intake = Self::start(config, host, net, ledger, dictionaries);
        intake.serve_parts();
        intake
    }

    /// Has a gateway carry out the [expiries](crate::expiry) that the ledger's leader gives it.
    pub fn serve_expiries(&self, locker: Locker) {
        if let Shared { host, net, ledger: LedgerClient::Gateway { ledger, writer }, .. } = &*self.0
        {
            let (host, net, ledger, writer) =
                (host.clone(), net.clone(), ledger.clone(), writer.clone());
            Coordinator { host, net, ledger, writer, locker }.serve();
        }
    }

    /// Starts taking batches on a worker that is no gateway.
    pub fn on_worker(
        config: &Config,
        host: Host,
        net: Net,
        relay: Relay,
        dictionaries: Dictionaries,
    ) -> Self {
        let ledger = LedgerClient::Worker(Box::new(Relayed::new(relay, dictionaries.clone())));
        Self::start(config, host, net, ledger, Some(dictionaries))
    }

    /// Lets a worker tell its own keys by the rows in its store.
    pub fn use_store(&self, store: Store) {
        self.0.store.get_or_init(|| store);
    }

    /// For the node's metrics.
    pub fn routing_counts(&self) -> &RoutingCounts {
        &self.0.counts
    }

    fn start(
        config: &Config,
        host: Host,
        net: Net,
        ledger: LedgerClient,
        dictionaries: Option<Dictionaries>,
    ) -> Self {
        let unpacking = host.budget(config.unpacked_bytes);
        let budget = host.budget(config.budget_bytes);
        let restored_bytes = 3 * config.unpacked_bytes.max(Config::USUAL_BATCH_BYTES);
        Self(Arc::new_cyclic(|this| Shared {
            this: this.clone(),
            config: config.clone(),
            ledger,
            urls: Urls::start(host.clone(), net.clone(), config.url.clone()),
            packer: Packer::new(host.clone(), config.unpacked_bytes, unpacking.clone())
                .checking(config.checks.clone()),
            restorer: Packer::new(host.clone(), restored_bytes, unpacking),
            deltas: DeltaEncoder::new(
                host.clone(),
                net.watch_versions(),
                dictionaries.unwrap_or_else(|| Dictionaries::in_memory(config)),
            ),
            window: Window::new(host.clone(), budget.clone()),
            budget,
            timetable: Timetable::default(),
            stragglers: host.budget(config.budget_bytes / 4),
            buffers: host.budget(config.budget_bytes / 4),
            sql_producer: SqlProducer::new(net.me(), &host),
            store: OnceLock::new(),
            owners: OwnerCache::new(config.delta_contexts_budget_bytes / 4).into(),
            counts: RoutingCounts::default(),
            clock: Default::default(),
            visitors: Visitors::new(),
            last_batches: LastBatches::new(),
            allowances: Allowances::new(),
            host,
            net,
        }))
    }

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

    /// A producer that sends a batch again sends the same bytes, which may be read otherwise by
    /// now: columns have been renamed, or added so that the rows take more space. So a batch that
    /// is refused is tried under each former declaration, as a replay only. So is one under a reserved
    /// name, which an earlier release may have saved.
    async fn save_in(
        &self,
        table: &Arc<Table>,
        batch: &BatchId,
        clause: Option<&Clause>,
        format: Format,
        body: &Bytes,
    ) -> Result<Receipt> {
        let replaced = if let Some(Clause::Replaces(it)) = clause { Some(it) } else { None };
        let is_reserved = batch.is_reserved(replaced);
        let refusal = if is_reserved {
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
        let mut formats = vec![format];
        // A refusal of the clause is not about the rows, and stands.
        if format == Format::Parquet && refusal == conflict(batch) {
            formats.push(Format::ParquetWithCutTimes);
        }
        let is_too_large = refusal.code == Code::TooLarge;
        let mut specs = table.specs_before_renames(Snapshot::EMPTY);
        // A view that refuses the rows may be younger than their batch.
        if is_reserved || self.0.ledger.catalog().state_tables(table.id).next().is_some() {
            specs.insert(0, table.spec.clone());
        }
        if specs.is_empty() && formats.len() == 1 && !is_too_large {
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
        if refusal.code == Code::Conflict && !may_be_resent {
            specs = table.specs_before_renames(saved_at);
        }
        if is_too_large || formats.len() > 1 {
            specs.insert(0, table.spec.clone());
        }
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

fn conflict(batch: &BatchId) -> Error {
    Error::new(Code::Conflict, format!("batch {batch} is already saved, with other rows"))
}

/// A producer that is told to split a saved batch would save its rows twice.
fn too_large_to_compare(batch: &BatchId) -> Error {
    let message =
        format!("batch {batch} is already saved, and this body is too large to compare with it");
    Error::new(Code::Conflict, message)
}
