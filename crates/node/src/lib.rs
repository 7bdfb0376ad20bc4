//! A node: its roles wired together on a [`Host`] and a [`Net`].
//!
//! | role | runs |
//! | --- | --- |
//! | ledger | a voting replica of the ledger, and the placement controller |
//! | gateway | a replica of the ledger that need not vote, the placement controller, the [`Front`], and an intake for batches |
//! | worker | the store, a follower of the ledger, the keeper of copies, the query worker, and an intake too |
//!
//! A plain worker also takes the role ledger once the cluster has promoted it.
//!
//! This crate must not know about HTTP, sockets or processes, so that a simulation can run the very
//! node that production does.

mod activity;
mod ask;
mod bearer;
mod cadence;
mod erasure;
mod expiring;
mod facts;
mod first_identities;
mod front;
pub mod json;
mod leftovers;
mod listing;
mod signals;
mod system;
pub mod tabular;
mod tokens;
mod writes;

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use tallyfold_backup::{Backups, PartWorker, RestoreWorker, Restores};
use tallyfold_host::{Host, Queue};
use tallyfold_ingest::{
    CheckEvaluator, Dictionaries, Fetcher, FillEvaluator, Intake, PlacementController,
    PredicateCompiler, Relay, Replica, serve_folds, serve_stalls,
};
use tallyfold_ledger::{Follower, Ledger, Outdated, Storage};
use tallyfold_model::{Code, Error, Member, Result, Rights, TokenHash};
use tallyfold_net::Net;
use tallyfold_query::{Gateway, Memory, QueryConfig, Worker, compile_predicate};
use tallyfold_sql::Planner;
use tallyfold_store::{Store, StoreConfig};
use tokio::{sync::SetOnce, task::unconstrained};

pub use activity::{Activity, ListedSession};
pub use ask::{Caller, encoded};
pub use bearer::Bearer;
pub use cadence::Cadence;
pub use facts::Facts;
pub use front::Front;
pub use listing::{Listed, ListedPart};
pub use tokens::TOKEN_LEASE;
pub use writes::{Append, CopyIn, Writes};

use self::tokens::Tokens;

/// All that a node needs to be told.
pub struct Config {
    /// Who this node is, and how it finds the others.
    pub ledger: tallyfold_ledger::Config,
    /// Where its replica of the ledger is kept, if it has one.
    pub storage: Storage,
    /// How a worker lays out its disk.
    pub store: StoreConfig,
    /// Limits on batches, and on the maintenance of their copies.
    pub ingest: tallyfold_ingest::Config,
    /// Limits on queries.
    pub query: QueryConfig,
    /// The most that a gateway holds of the texts of long statements.
    pub long_texts_bytes: usize,
    /// It has the sandboxes in which statements are planned and finished.
    pub planner: Planner,
    /// The folders that this node has [quarantined](Node::outdated), each as a disk of its own.
    pub quarantine: Vec<Host>,
    /// If given, a worker leaves its stores alone until this is set, since a migration is at work there.
    pub store_may_open: Option<Arc<SetOnce<()>>>,
}

impl Config {
    /// The defaults. `seeds` are the peer addresses of the ledger's voters.
    pub fn new(me: Member, seeds: Vec<String>, storage: Storage) -> Self {
        let ledger = tallyfold_ledger::Config::new(me, seeds);
        let (store, ingest, query, planner) = Default::default();
        let long_texts_bytes = 32 << 20;
        Self {
            ledger,
            storage,
            store,
            ingest,
            query,
            long_texts_bytes,
            planner,
            quarantine: Vec::new(),
            store_may_open: None,
        }
    }

    /// The memory that its roles count for themselves. Any worker may come to keep the ledger.
    fn own_memory_bytes(&self) -> usize {
        let Self { ledger, store, ingest, query, .. } = self;
        let of_ledger = (ledger.catalog_bytes.unwrap_or(0) + ledger.directory_bytes) as usize;
        let of_store = if ledger.me.roles.worker { store.own_memory_bytes() } else { 0 };
        of_ledger
            + of_store
            + ingest.delta_contexts_budget_bytes
            + query.own_memory_bytes(ledger.me.roles)
    }
}

/// Seeds the sketches of a process that runs a single node, by the random number of its cluster.
pub fn seed_sketches(cluster_id: u32) {
    tallyfold_summary::set_hash_seed(
        (u64::from(cluster_id) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15),
    );
}

/// A running node. It runs until its host is stopped. Cheap to clone.
#[derive(Clone)]
pub struct Node {
    me: Member,
    region: String,
    host: Host,
    ledger: Arc<SetOnce<Ledger>>,
    front: Option<Front>,
    /// The store, once it has been opened, and the follower that feeds it.
    worker: Option<(Arc<SetOnce<Result<Store>>>, Follower)>,
    replica: Arc<SetOnce<Arc<Replica>>>,
    intake: Option<Intake>,
    tokens: Option<Tokens>,
}

impl Node {
    /// Opens the disk and starts every role, without waiting for any other node.
    pub fn start(config: Config, host: Host, net: Net) -> BoxFuture<'static, Result<Self>> {
        // The box has the future compiled in this crate, and not again in each that awaits it.
        Box::pin(Self::start_roles(config, host, net))
    }

    async fn start_roles(config: Config, host: Host, net: Net) -> Result<Self> {
        let host = host.with_erasure_deadline(config.ingest.erase_within);
        host.memory().set_aside(config.own_memory_bytes());
        let Config {
            ledger: mut ledger_config,
            long_texts_bytes,
            storage,
            store,
            mut ingest,
            query,
            planner,
            quarantine,
            store_may_open,
        } = config;
        ingest.has_quarantined = !quarantine.is_empty();
        ledger_config.has_quarantined = ingest.has_quarantined;
        let disk = host.clone();
        ledger_config.has_rows |= host.io(move || tallyfold_store::has_shards(&disk)).await?;
        let me = ledger_config.me.clone();
        let (planner, memory) = (Arc::new(planner), Memory::within(host.memory(), &query));
        let mut node = Self {
            me: me.clone(),
            region: ledger_config.region.clone(),
            host: host.clone(),
            ledger: Arc::default(),
            front: None,
            worker: None,
            replica: Arc::default(),
            intake: None,
            tokens: None,
        };
        let compiler: PredicateCompiler = {
            let planner = planner.clone();
            Arc::new(move |table, predicate| compile_predicate(&planner, table, predicate))
        };
        ingest.checks = {
            let (planner, host) = (planner.clone(), host.clone());
            CheckEvaluator(Arc::new(move |table, catalog, rows| {
                planner.check_rows(&table.spec, rows)?;
                let mut views = catalog.state_tables(table.id).filter(|it| catalog.is_in_use(it));
                views.try_for_each(|states| {
                    planner.try_view(states, table, rows, host.wall_clock_micros())
                })
            }))
        };
        ingest.fills = {
            let planner = planner.clone();
            FillEvaluator(Arc::new(move |table, rows, misfit| planner.filled(table, rows, misfit)))
        };
        let dictionaries = match me.roles.worker {
            true => Some(Dictionaries::open(&ingest, host.clone()).await),
            false => None,
        };

        if me.roles.keeps_ledger() {
            let ledger =
                Ledger::start(ledger_config.clone(), host.clone(), net.clone(), storage.clone())
                    .await?;
            let controller =
                PlacementController::start(&ingest, host.clone(), net.clone(), ledger.clone());
            node.front = me.roles.gateway.then(|| {
                let (net, planner, query) = (net.clone(), planner.clone(), query.clone());
                let activity = Activity::new(me.id, host.clone());
                activity.serve(&net);
                let intake = Intake::on_gateway(
                    &ingest,
                    host.clone(),
                    net.clone(),
                    ledger.clone(),
                    dictionaries.clone(),
                );
                Front {
                    backups: Backups::new(net.clone(), ledger.clone()),
                    restores: Restores::new(net.clone(), ledger.clone(), intake.clone()),
                    fetcher: Fetcher::new(
                        host.clone(),
                        net.clone(),
                        ledger.clone(),
                        compiler.clone(),
                    )
                    .filling(ingest.fills.clone()),
                    intake,
                    gateway: Gateway::start(
                        host.clone(),
                        net.clone(),
                        ledger.clone(),
                        planner.clone(),
                        query,
                        memory.clone(),
                    ),
                    controller,
                    ledger: ledger.clone(),
                    locker: tallyfold_ledger::Locker::start(ledger.clone()),
                    advisory_locks: tallyfold_ledger::AdvisoryLocks::new(ledger.clone()),
                    host: host.clone(),
                    sandboxed: planner.sandboxed().clone(),
                    checks: ingest.checks.clone(),
                    most_origins_apart: ingest.most_origins_apart,
                    fills: ingest.fills.clone(),
                    activity,
                    net,
                    long_texts: host.budget(long_texts_bytes),
                    serial_turns: Queue::new(usize::MAX),
                    system_permits: Queue::new(ask::MOST_OF_SYSTEM),
                }
            });
            if let Some(front) = node.front.clone() {
                front.intake.serve_expiries(front.locker.clone());
                front.fetcher.serve_counts();
                front.serve_tests_of_origins();
                front.serve_erasures(ingest.erasure_grace());
                host.spawn(front.keep_clearing_leftovers());
            }
            node.intake = node.front.as_ref().map(|front| front.intake.clone());
            node.tokens = Some(Tokens::in_ledger(&net, ledger.clone()));
            let _ = node.ledger.set(ledger);
        }
        serve_stalls(host.clone(), &net);
        if let Some(dictionaries) = dictionaries {
            let follower =
                Follower::start(ledger_config.clone(), host.clone(), net.clone()).await?;
            if !me.roles.keeps_ledger() {
                let (host, net, ingest) = (host.clone(), net.clone(), ingest.clone());
                let (slot, follower) = (node.ledger.clone(), follower.clone());
                node.host.spawn(async move {
                    let ledger =
                        Ledger::start_once_promoted(ledger_config, &follower, storage).await;
                    PlacementController::start(&ingest, host, net, ledger.clone());
                    let _ = slot.set(ledger);
                });
            }
            if !me.roles.gateway {
                let relay = Relay::new(net.clone(), follower.clone());
                host.spawn(relay.clone().keep_avoiding_slow_gateways());
                node.tokens.get_or_insert_with(|| Tokens::by_relay(relay.clone()));
                node.intake = Some(Intake::on_worker(
                    &ingest,
                    host.clone(),
                    net.clone(),
                    relay,
                    dictionaries.clone(),
                ));
            }
            if let Some(intake) = node.intake.clone() {
                RestoreWorker::start(host.clone(), &net, intake);
            }
            let opened = Arc::new(SetOnce::new());
            node.worker = Some((opened.clone(), follower.clone()));
            let (slot, intake) = (node.replica.clone(), node.intake.clone());
            let open = async move {
                let mut former_stores = Vec::new();
                for disk in quarantine {
                    former_stores.push(Store::open(disk, store.clone()).await?);
                }
                let store = Store::open(host.clone(), store).await?;
                intake.inspect(|intake| intake.use_store(store.clone()));
                PartWorker::start(
                    host.clone(),
                    &net,
                    store.clone(),
                    follower.clone(),
                    compiler.clone(),
                    ingest.fills.clone(),
                );
                let replica = Replica::start(
                    &ingest,
                    host.clone(),
                    net.clone(),
                    (store.clone(), former_stores),
                    follower.clone(),
                    dictionaries.clone(),
                    compiler,
                );
                let _ = slot.set(replica);
                let worker = Worker::start(
                    host.clone(),
                    net.clone(),
                    store.clone(),
                    follower.clone(),
                    planner,
                    query,
                    memory,
                );
                serve_folds(host, &net, follower, move |rows, part, table, progress| {
                    worker.clone().fold_expiring(rows, part, table, progress)
                });
                Ok(store)
            };
            match store_may_open {
                None => _ = opened.set(Ok(open.await?)),
                Some(may_open) => node.host.spawn(async move {
                    may_open.wait().await;
                    let _ = opened.set(open.await);
                }),
            }
        }
        Ok(node)
    }

    /// Who this node is.
    pub fn me(&self) -> &Member {
        &self.me
    }

    /// The region of its site.
    pub fn region(&self) -> &str {
        &self.region
    }

    /// The number that tells its cluster from others, once it belongs to one.
    pub fn cluster_id(&self) -> Option<u32> {
        match self.ledger.get() {
            Some(ledger) => unconstrained(ledger.cluster_id()).now_or_never(),
            None => self.worker.as_ref()?.1.cluster_id(),
        }
    }

    /// The machine that it runs on.
    pub fn host(&self) -> &Host {
        &self.host
    }

    /// What it offers to clients, if it is a gateway.
    pub fn front(&self) -> Result<&Front> {
        self.front.as_ref().ok_or_else(|| self.lacks("gateway"))
    }

    /// Where it takes batches, if it is a gateway or a worker.
    pub fn intake(&self) -> Result<&Intake> {
        self.intake.as_ref().ok_or_else(|| self.lacks("gateway or worker"))
    }

    /// The rights of a token, unless it is unknown or has been revoked for a [`TOKEN_LEASE`]. The
    /// caller sets a timeout.
    pub async fn rights(&self, token: TokenHash) -> Result<Option<Rights>> {
        let tokens = self.tokens.as_ref().ok_or_else(|| self.lacks("ledger, gateway or worker"))?;
        Ok(tokens.check(token).await?.map(|(rights, _)| rights))
    }

    /// Its replica of the ledger, if it has one.
    pub fn ledger(&self) -> Result<&Ledger> {
        self.ledger.get().ok_or_else(|| self.lacks("ledger"))
    }

    /// Its copies of batches, if it is a worker.
    pub fn store(&self) -> Result<&Store> {
        let (store, _) = self.worker.as_ref().ok_or_else(|| self.lacks("worker"))?;
        let store = store.get().ok_or_else(|| Error::unavailable("the store is not open yet"))?;
        store.as_ref().map_err(Error::clone)
    }

    /// Returns once the node is a member and has heard from the ledger. The caller sets a timeout.
    pub async fn ready(&self) -> Result<()> {
        if let Some(ledger) = self.ledger.get() {
            ledger.newest().await?;
        }
        while let Some((_, follower)) = &self.worker {
            let changed = follower.changed();
            if follower.layout().members.contains_key(&self.me.id) {
                break;
            }
            changed.await;
        }
        Ok(())
    }

    /// Leaves on the disk what lets the next start be quick. The process should then end.
    pub async fn note_clean_stop(&self) {
        if let Some(front) = &self.front {
            front.activity.save_log().await;
        }
        if let Some(replica) = self.replica.get() {
            replica.note_clean_stop().await;
        }
    }

    /// Returns only if the node cannot go on, and says why.
    pub async fn refused(&self) -> Error {
        let unopened = async { self.worker.as_ref()?.0.wait().await.clone().err() };
        tokio::select! {
            biased;
            Some(why) = unopened => why,
            why = self.refused_by_ledger() => why,
        }
    }

    async fn refused_by_ledger(&self) -> Error {
        match (self.ledger.get(), &self.worker) {
            (_, Some((_, follower))) => tokio::select! {
                biased;
                why = self.ledger.wait().then(Ledger::refused) => why,
                why = follower.refused() => why,
            },
            (Some(ledger), None) => ledger.refused().await,
            (None, None) => Error::new(Code::BadRequest, "a node needs at least one role"),
        }
    }

    /// What must be quarantined before the next start, if that is why this node was
    /// [refused](Self::refused).
    pub fn outdated(&self) -> Option<Outdated> {
        let of_worker = || self.worker.as_ref()?.1.outdated();
        self.ledger.get().and_then(Ledger::outdated).or_else(of_worker)
    }

    fn lacks(&self, role: &str) -> Error {
        Error::new(Code::BadRequest, format!("{} does not have the role {role}", self.me.id))
    }
}
