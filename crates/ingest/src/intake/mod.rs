//! Saving a batch, on a gateway or a worker: admit, check, place, copy, commit, acknowledge.
//!
//! Both take the same steps, and differ only in how they reach the [`ledger`]. A batch is cheapest at
//! one of its own replicas, which has two copies to send and not three, so producers get a [`hint`].
//!
//! The rows of a keyed table are not placed, but [routed](route) to their keys' owners in [`parts`].
//!
//! This file puts the intake together, and a batch's way begins in [`verdict`].

pub(crate) mod backlog;
mod bulk;
mod clock;
mod delta;
mod floor;
mod former_readings;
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
mod verdict;
mod visitors;
mod window;
mod write;
pub(crate) mod writer;

use std::sync::{Arc, OnceLock, Weak};

use parking_lot::RwLock;
use tallyfold_host::{Budget, Host};
use tallyfold_ledger::{Ledger, Locker};
use tallyfold_net::Net;
use tallyfold_store::Store;

pub(crate) use self::routing::KEYS_IN_A_COMMAND;
use self::{
    delta::DeltaEncoder, hint::Urls, homes::LastBatches, ledger::LedgerClient,
    owner_cache::OwnerCache, pack::Packer, relayed::Relayed, stage::SqlProducer,
    timetable::Timetable, value_lists::Allowances, visitors::Visitors, window::Window,
    writer::Writer,
};
pub use self::{
    relayed::with_token,
    restore::Original,
    restore_keyed::{KeyedBatch, Restored, RestoredRun, Standing, Ticket},
    route::RoutingCounts,
    stage::{Provenance, StagedBatch},
    verdict::Receipt,
    writer::CopiedRows,
};
use crate::{Config, Dictionaries, Relay, expiry::Coordinator};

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
}
