//! A gateway's side of a question: from SQL text to an answer that names its snapshot.

mod cache;
mod ddl;
mod directory;
mod explain;
mod floors;
mod gaps;
mod gathering;
mod pace;
mod question;
mod repeats;
mod rounds;
mod run;
mod session;
mod shuffle;
mod validity;
mod widening;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_host::Host;
use tallyfold_ledger::{Ledger, ShardStatus};
use tallyfold_model::{Catalog, Code, Error, Result, Right, Snapshot, Table};
use tallyfold_net::Net;
use tallyfold_sql::{Fragment, Planned, Planner};
use tokio::{
    sync::{Semaphore, watch},
    time::timeout_at,
};

pub use self::question::{Answer, Missing, OnUnreachable, Question, Stats};
use self::{
    cache::Cache, directory::Directories, gaps::Probes, pace::Paces, repeats::Repeats, run::Run,
    session::Session, widening::Families,
};
use crate::{
    Memory, QueryConfig,
    log::{Log, QueryId},
    messages::{Origin, Recall, Strays},
    plan::Plan,
    region::open_ended,
    tree::Tree,
};

/// A gateway that has not reached most voters by then is cut off, and a client that asked not to
/// wait is better served by another.
const LONGEST_ELECTION: Duration = Duration::from_secs(4);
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
        let repeats_bytes = config.cache_budget_bytes / 8;
        let shared = Arc::new(Shared {
            origin: Origin { gateway: net.me(), life: host.random().to_le_bytes() },
            running: Arc::new(Semaphore::new(config.most_running)),
            directories: Directories::default(),
            is_warm: watch::Sender::new(false),
            log: Log::new(),
            // So that ids differ from those of its last life.
            asked: AtomicU32::new(host.random() as u32),
            cache: Cache::new(config.cache_budget_bytes - repeats_bytes),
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

    /// Runs one statement. Dropping the future, or the answer's rows, stops the work on every node.
    pub async fn ask(&self, question: Question) -> Result<Answer> {
        let [_, serial @ ..] = self.0.asked.fetch_add(1, Ordering::Relaxed).to_be_bytes();
        let query = QueryId { gateway: self.0.origin.gateway, serial };
        let mut line = self.0.log.begin(query, "query", Some(&question.sql));
        let stats = Stats::of(query, self.0.paces.of(&question));
        let answer = line.note(self.0.ask(question, stats).await)?;
        Ok(Answer { rows: answer.rows.map(move |rows| line.note(rows)).boxed(), ..answer })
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

    async fn ask(self: &Arc<Self>, question: Question, stats: Stats) -> Result<Answer> {
        question.rights.require(Right::Read)?;
        let full = |_| Error::new(Code::Overloaded, "this gateway is running too many queries");
        let running = self.running.clone().try_acquire_owned().map_err(full)?;
        let deadline = question.deadline();
        let session: Session =
            question.session.as_deref().map_or(Ok(Session::default()), str::parse)?;
        let mut seat = stats.pace().wait(question.timeout).await;

        // Read only now, after the question has arrived: the answer must hold all that was
        // acknowledged before then, and see every table that was made before then.
        let may_give_up = question.on_unreachable != OnUnreachable::Wait;
        let heard = tokio::select! {
            biased;
            newest = timeout_at(deadline, self.ledger.newest()) => newest.ok(),
            () = self.ledger.cut_off(LONGEST_ELECTION), if may_give_up => None,
        };
        heard.ok_or_else(|| Error::unavailable(Error::NO_LEDGER))??;
        let catalog = question.catalog(self.ledger.catalog())?;
        let newest = self.ledger.applied().max(catalog.version);
        if newest < session.snapshot {
            return Err(Error::new(Code::BadRequest, "session: it is from another cluster"));
        }

        let now_micros = seat.now_micros(&self.tree.host);
        let statement = self.planner.sandboxed().plan(&question.sql, &catalog, None, now_micros);
        let run = || Run::new(self, &question, catalog.clone(), newest, deadline, stats.clone());
        let statement = timeout_at(deadline, statement).await.map_err(|_| question.too_late())?;
        let mut answer = match statement? {
            Planned::Query(query) => run()?.answer(&query, &question, session).await?,
            Planned::Explain(query, explanation) => {
                run()?.explain(&query, &explanation, &question, session).await?
            }
            Planned::Change(change) => {
                let outcome = timeout_at(deadline, self.run_ddl(&change, &question)).await;
                let (snapshot, uncommitted) = outcome.map_err(|_| question.too_late())??;
                Answer { uncommitted, ..Answer::without_rows(snapshot, session.to_string(), stats) }
            }
        };
        // The question keeps its place, and its deadline, until the last row has been taken.
        let late = question.too_late();
        let rows = stream::try_unfold((answer.rows, running, late), move |mut state| async move {
            let next = timeout_at(deadline, state.0.try_next()).await;
            Ok(next.map_err(|_| state.2.clone())??.map(|batch| (batch, state)))
        });
        answer.rows = rows.boxed();
        Ok(answer)
    }
}
