//! A gateway's side of saving a batch: admit, check, place, copy, commit, acknowledge.
//!
//! The gateway reads its own replica of the ledger, which may be behind. A new batch needs no more
//! than that, since the ledger refuses a commit that rests on an old table or layout. Any *other*
//! verdict (no such table, a bad row, a duplicate) might be about a table that has since been made
//! anew, so it is given only after a look at the newest snapshot.

mod delta;
mod pack;
mod place;
mod window;
mod write;
mod writer;

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use tallyfold_host::{Backlog, Host};
use tallyfold_ledger::{Ledger, too_old};
use tallyfold_model::{BatchId, Code, Error, Result, Shard, Snapshot, Table};
use tallyfold_net::Net;

use self::{delta::DeltaEncoder, pack::Packer, window::Window, writer::Writer};
use crate::{
    Config, Format,
    budget::ByteBudget,
    copies::{self, Fetch},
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
}

/// Takes batches. Cheap to clone. Its calls wait for as long as the ledger is out of reach, so the
/// caller sets a timeout; dropping one at any point does no harm.
#[derive(Clone)]
pub struct Intake(Arc<Shared>);

struct Shared {
    config: Config,
    host: Host,
    net: Net,
    ledger: Ledger,
    writer: Writer,
    packer: Packer,
    deltas: DeltaEncoder,
    budget: ByteBudget,
    backlog: Backlog,
    window: Window,
    stragglers: ByteBudget,
}

impl Intake {
    /// Starts taking batches on a node that keeps the ledger.
    pub fn start(config: &Config, host: Host, net: Net, ledger: Ledger) -> Self {
        let shared = Arc::new(Shared {
            config: config.clone(),
            host: host.clone(),
            net,
            writer: Writer::new(ledger.clone()),
            ledger,
            packer: Packer::new(host.clone(), config.unpacked_bytes),
            deltas: DeltaEncoder::new(host.clone(), config.delta_contexts_budget_bytes),
            budget: ByteBudget::new(config.budget_bytes),
            backlog: Backlog::default(),
            window: Window::new(),
            stragglers: ByteBudget::new(config.budget_bytes / 4),
        });
        let intake = Self(shared.clone());
        host.spawn(async move { shared.writer.keep_fencing().await });
        intake
    }

    /// Saves a batch, or finds it saved. After a retryable error it may or may not be.
    pub async fn save(
        &self,
        table: &str,
        batch: BatchId,
        format: Format,
        body: Bytes,
    ) -> Result<Receipt> {
        let Shared { config, ledger, budget, backlog, .. } = &*self.0;
        if !(1..=LONGEST_PRODUCER_BYTES).contains(&batch.producer.len()) {
            let message = format!("a producer's name has 1 to {LONGEST_PRODUCER_BYTES} bytes");
            return Err(Error::new(Code::BadRequest, message));
        }
        if body.len() > config.largest_batch_bytes {
            let message = format!("a batch has at most {} bytes", config.largest_batch_bytes);
            return Err(Error::new(Code::TooLarge, message));
        }
        let _room = budget.admit(body.len())?;
        let behind = || {
            Error::new(Code::Overloaded, "earlier batches are still waiting; send this one again")
        };
        let _admitted = backlog.admit().ok_or_else(behind)?;
        let look_up = || ledger.catalog().table(table).cloned();
        let known = look_up();
        let verdict = match &known {
            Ok(table) => self.save_in(table, &batch, format, &body).await,
            Err(unknown) => Err(unknown.clone()),
        };
        if verdict.as_ref().map_or_else(|e| e.code.is_retryable(), |it| !it.duplicate) {
            return verdict;
        }
        ledger.newest().await?;
        match look_up() {
            newest if newest == known => verdict,
            newest => self.save_in(&newest?, &batch, format, &body).await,
        }
    }

    async fn save_in(
        &self,
        table: &Arc<Table>,
        batch: &BatchId,
        format: Format,
        body: &Bytes,
    ) -> Result<Receipt> {
        // Only a shortcut: if this replica is behind, the commit will find the batch.
        let saved = self.0.ledger.find(table.id, batch).await?;
        let turn = self.0.window.enter().await?;
        let (parcel, _room) = self.0.packer.pack(table, batch, format, body).await?;
        match saved {
            None if table.floor.is_above(parcel.extent.times) => Err(too_old(table)),
            None => self.0.write(table, parcel, turn).await,
            Some((_, entry)) if entry.digest == parcel.digest => {
                Ok(Receipt { snapshot: entry.snapshot, rows: entry.rows, duplicate: true })
            }
            Some(_) => Err(conflict(batch)),
        }
    }

    /// The rows of a saved batch, proven against the ledger's digest.
    pub async fn fetch(&self, table: &str, batch: &BatchId) -> Result<RecordBatch> {
        let Shared { host, net, ledger, .. } = &*self.0;
        ledger.newest().await?;
        let table = ledger.catalog().table(table)?.clone();
        let (partition, entry) = ledger.find(table.id, batch).await?.ok_or_else(|| {
            Error::new(
                Code::UnknownBatch,
                format!("batch {batch} has not been saved, or has expired or been given up"),
            )
        })?;
        let shard = Shard { table: table.id, partition };
        let fetch = Fetch { shard, wanted: vec![(&entry).into()] };
        let holders = copies::holders(net, &ledger.layout(), shard);
        let tries = Fetch::TIMEOUTS.map(|timeout| holders.iter().map(move |&it| (it, timeout)));
        for (holder, timeout) in tries.into_iter().flatten().collect::<Vec<_>>() {
            let reply = fetch.ask(net, holder, timeout).await;
            let Some(copy) = reply.ok().and_then(|mut copies| copies.pop()?) else { continue };
            let table = table.clone();
            let decode = move || copies::decode(&table.spec, &copy, entry.digest);
            if let Ok(rows) = host.compute(decode).await {
                return Ok(rows);
            }
        }
        Err(Error::unavailable(format!("no good copy of batch {batch} is within reach")))
    }
}

fn conflict(batch: &BatchId) -> Error {
    Error::new(Code::Conflict, format!("batch {batch} is already saved, with other rows"))
}
