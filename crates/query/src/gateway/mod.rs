//! A gateway's side of a query: from SQL text to an answer that names its snapshot.

mod access;
mod admitter;
mod as_of_time;
mod barrier;
mod binding;
mod bound;
mod cache;
mod clock;
mod ddl;
mod delete;
mod directory;
mod execute;
mod explain;
mod gathering;
mod holders;
mod joins;
mod later_folds;
mod lookups;
mod missing;
mod names;
mod overlay;
mod overtaken;
mod own_writes;
mod pins;
mod places;
mod planner;
mod progress;
mod request;
mod rounds;
mod run;
mod scans;
mod scope;
mod session;
mod shuffle;
mod sources;
mod statement;
mod stream;
mod survivors;
mod validity;
mod watermarks;

use std::sync::{Arc, atomic::AtomicU32};

use tallyfold_host::Host;
use tallyfold_ledger::Ledger;
use tallyfold_model::{Error, Result, Snapshot, TableId};
use tallyfold_net::Net;
use tallyfold_sql::Planner;
use tokio::sync::{oneshot, watch};

pub use self::access::{authorize_step, check_renames};
pub use self::binding::{Binding, Change, Order, Outcome, ReadAt};
pub use self::bound::{CachedRows, EncodedRows};
pub use self::cache::RefreshSharing;
pub use self::overlay::Overlay;
pub use self::own_writes::OwnRows;
pub use self::progress::{CommitSent, ReadSet};
pub use self::request::{Answer, Missing, OnUnreachable, QueryRequest, Stats};
pub use self::scans::shape_of;
use self::{
    bound::BoundStatements,
    cache::{Cache, Hub},
    clock::SharedClock,
    directory::Directories,
    joins::SideVersions,
    lookups::{Templates, Traffic},
    missing::MissingTimes,
    places::Places,
    scans::Scans,
    validity::Verdicts,
};
use crate::{
    Memory, QueryConfig,
    error::contained,
    log::Log,
    messages::{Origin, Recall, Strays},
    tree::Tree,
};

/// Answers clients' queries. Cheap to clone.
#[derive(Clone)]
pub struct Gateway(Arc<Shared>);

struct Shared {
    origin: Origin,
    net: Net,
    ledger: Ledger,
    tree: Tree,
    planner: Arc<Planner>,
    places: Places,
    scans: Scans,
    directories: Directories,
    is_warm: watch::Sender<bool>,
    cache: Cache,
    verdicts: Verdicts,
    hub: Hub,
    sides: SideVersions,
    lookups: Traffic,
    templates: Templates,
    missing_times: MissingTimes,
    bound: Arc<BoundStatements>,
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
        let shared = Arc::new(Shared {
            origin: Origin { gateway: net.me(), incarnation: host.random().to_le_bytes() },
            places: Places::new(config.most_running),
            scans: Scans::new(host.clone(), config.most_running),
            directories: Directories::new(
                host.clone(),
                ledger.clone(),
                config.directories_budget_bytes,
            ),
            is_warm: watch::Sender::new(false),
            bound: BoundStatements::new(results_bytes),
            sides: SideVersions::default(),
            lookups: Traffic::default(),
            templates: Templates::default(),
            missing_times: MissingTimes::default(),
            clock: SharedClock::default(),
            log: Log::new(),
            // So that ids differ from those of its last incarnation.
            asked: AtomicU32::new(host.random() as u32),
            cache: Cache::new(config.cache_budget_bytes - results_bytes, &memory),
            verdicts: Verdicts::default(),
            hub: Hub::new(&host, 2 * config.cache_budget_bytes),
            net: net.clone(),
            tree: Tree::new(host.clone(), net.clone(), config, memory),
            ledger,
            planner,
        });
        host.spawn(directory::maintenance::run(shared.clone()));
        cache::serve_subscribers(&net, &shared);
        let [lister, recaller] = [(); 2].map(|()| shared.clone());
        net.serve(move |_, request: Strays| {
            std::future::ready(
                lister.check(request.origin).and_then(|()| lister.directories.strays(request)),
            )
        });
        net.serve(move |_, Recall(origin, number)| {
            std::future::ready(recaller.check(origin).and_then(|()| recaller.cache.recall(number)))
        });
        let server = shared.clone();
        net.serve(move |worker, request| joins::serve_page(server.clone(), worker, request));
        let [locator, accountant] = [(); 2].map(|()| shared.clone());
        net.serve(move |worker, request| joins::locate(locator.clone(), worker, request));
        net.serve(move |_, request| joins::note_fetched(accountant.clone(), request));
        Self(shared)
    }

    /// Returns once it has learned what makes dashboards quick. It answers rightly before that, too.
    pub async fn warm(&self) {
        self.0.is_warm.subscribe().wait_for(|&is_warm| is_warm).await.ok();
    }

    /// Has its key directories forget the rows that are being erased from a table, and says through
    /// which removal they have.
    pub async fn erase_keys(&self, table: TableId) -> Result<Snapshot> {
        let (done, outcome) = oneshot::channel();
        let gateway = self.0.clone();
        // In a task of its own, so that it ends even if it takes longer than its caller waits.
        self.0.tree.host.spawn(async move {
            done.send(contained(directory::maintenance::erase(&gateway, table)).await.flatten())
                .ok();
        });
        outcome.await.map_err(|_| Error::unavailable("this node is stopping"))?
    }
}

impl Shared {
    fn check(&self, origin: Origin) -> Result<()> {
        (origin == self.origin)
            .then_some(())
            .ok_or_else(|| Error::unavailable("the gateway has restarted"))
    }
}
