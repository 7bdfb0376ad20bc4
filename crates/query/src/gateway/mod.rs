//! A gateway's side of a question: from SQL text to an answer that names its snapshot.

mod cache;
mod clock;
mod ddl;
mod directory;
mod explain;
mod floors;
mod gaps;
mod gathering;
mod pace;
mod question;
mod repeats;
mod results;
mod rounds;
mod run;
mod session;
mod shuffle;
mod statement;
mod validity;
mod widening;

use std::{
    sync::{Arc, atomic::AtomicU32},
    time::Duration,
};

use tallyfold_host::Host;
use tallyfold_ledger::{Ledger, ShardStatus};
use tallyfold_model::{Catalog, Code, Error, Result, Snapshot, Table};
use tallyfold_net::Net;
use tallyfold_sql::{Fragment, Planner};
use tokio::sync::{Semaphore, watch};

pub use self::question::{Answer, Missing, OnUnreachable, Question, Stats};
pub use self::results::{CachedRows, EncodedRows};
use self::{
    cache::Cache, clock::SharedClock, directory::Directories, gaps::Probes, pace::Paces,
    repeats::Repeats, results::ResultCache, widening::Families,
};
use crate::{
    Memory, QueryConfig,
    log::Log,
    messages::{Origin, Recall, Strays},
    plan::Plan,
    region::open_ended,
    tree::Tree,
};

/// The pause before a partition that was out of reach is tried again.
const RETRY: Duration = Duration::from_millis(100);

/// Answers clients' questions. Cheap to clone.
#[derive(Clone)]
pub struct Gateway(Arc<Shared>);

struct Shared {
    origin: Origin,
    ledger: Ledger,
    tree: Tree,
    planner: Arc<Planner>,
    running: Arc<Semaphore>,
    directories: Directories,
    is_warm: watch::Sender<bool>,
    cache: Cache,
    repeats: Repeats,
    probes: Probes,
    paces: Paces,
    families: Families,
    results: Arc<ResultCache>,
    clock: SharedClock,
    log: Log,
    asked: AtomicU32,
}

impl Gateway {
    /// Starts a gateway on a node that has a copy of the ledger.
    pub fn start(
        host: Host,
        net: Net,
        ledger: Ledger,
        planner: Arc<Planner>,
        config: QueryConfig,
        memory: Arc<Memory>,
    ) -> Self {
        let results_bytes = config.cache_budget_bytes / 4;
        let repeats_bytes = config.cache_budget_bytes / 8;
        let shared = Arc::new(Shared {
            origin: Origin { gateway: net.me(), life: host.random().to_le_bytes() },
            running: Arc::new(Semaphore::new(config.most_running)),
            directories: Directories::default(),
            is_warm: watch::Sender::new(false),
            results: ResultCache::new(results_bytes),
            clock: SharedClock::default(),
            log: Log::new(),
            // So that ids differ from those of its last life.
            asked: AtomicU32::new(host.random() as u32),
            cache: Cache::new(config.cache_budget_bytes - repeats_bytes - results_bytes),
            repeats: Repeats::new(repeats_bytes),
            probes: Probes::default(),
            paces: Paces::default(),
            families: Families::default(),
            tree: Tree::new(host.clone(), net.clone(), config, memory),
            ledger,
            planner,
        });
        host.spawn(directory::upkeep::run(shared.clone()));
        let [lister, recaller] = [(); 2].map(|()| shared.clone());
        net.serve(move |_, request: Strays| {
            std::future::ready(
                lister.check(request.origin).and_then(|()| lister.directories.strays(request)),
            )
        });
        net.serve(move |_, Recall(origin, number)| {
            std::future::ready(recaller.check(origin).and_then(|()| recaller.cache.recall(number)))
        });
        Self(shared)
    }

    /// Returns once it has learned what makes dashboards quick. It answers rightly before that, too.
    pub async fn warm(&self) {
        self.0.is_warm.subscribe().wait_for(|&is_warm| is_warm).await.ok();
    }
}

/// The fragment without an end to its window, if no row lies beyond that end.
fn opened(fragment: &Fragment, table: &Table, shards: &[ShardStatus]) -> Fragment {
    let latest_row = shards.iter().filter_map(|shard| Some(shard.extent.times?.last)).max();
    Fragment { filter: open_ended(&fragment.filter, &table.spec, latest_row), ..fragment.clone() }
}

impl Shared {
    fn check(&self, origin: Origin) -> Result<()> {
        (origin == self.origin)
            .then_some(())
            .ok_or_else(|| Error::unavailable("the gateway has restarted"))
    }

    /// A fragment's plan at a snapshot, and all the shards of its table then.
    fn compile(
        &self,
        catalog: &Catalog,
        snapshot: Snapshot,
        fragment: &Fragment,
    ) -> Result<(Arc<Plan>, Vec<ShardStatus>)> {
        let table = catalog.tables[&fragment.table].clone();
        if snapshot < table.created {
            let message =
                format!("there was no table {:?} at snapshot {snapshot}", table.spec.name);
            return Err(Error::new(Code::UnknownTable, message));
        }
        let shards = self.shards(&table, snapshot)?;
        let fragment = opened(fragment, &table, &shards);
        Ok((Arc::new(Plan::compile(&self.planner, table, fragment)?), shards))
    }

    /// Whether a fragment's plan is also its plan at a later snapshot. The end of the window may have
    /// been dropped as idle, which then it may not be.
    fn holds_at(&self, fragment: &Fragment, plan: &Plan, later: Snapshot) -> Result<bool> {
        let is_opened = plan.fragment.filter.len() < fragment.filter.len();
        Ok(!is_opened
            || opened(fragment, &plan.table, &self.shards(&plan.table, later)?) == plan.fragment)
    }
}
