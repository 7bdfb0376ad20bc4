//! A gateway's side of a question: from SQL text to an answer that names its snapshot.

mod cache;
mod ddl;
mod directory;
mod execute;
mod explain;
mod floors;
mod gathering;
mod planner;
mod question;
mod rounds;
mod run;
mod session;
mod shuffle;
mod validity;

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering},
};

use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_host::Host;
use tallyfold_ledger::Ledger;
use tallyfold_model::{Code, Error, Result, Right};
use tallyfold_net::Net;
use tallyfold_sql::{Planned, Planner};
use tokio::{
    sync::{Semaphore, watch},
    time::timeout_at,
};

pub use self::question::{Answer, Missing, OnUnreachable, Question, Stats};
use self::{cache::Cache, directory::Directories, run::Run, session::Session};
use crate::{
    Memory, QueryConfig,
    log::{Log, QueryId},
    messages::{Origin, Recall, Strays},
    tree::Tree,
    tuning::gateway::LONGEST_ELECTION,
};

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
        let shared = Arc::new(Shared {
            origin: Origin { gateway: net.me(), life: host.random().to_le_bytes() },
            running: Arc::new(Semaphore::new(config.most_running)),
            directories: Directories::default(),
            is_warm: watch::Sender::new(false),
            log: Log::new(),
            // So that ids differ from those of its last life.
            asked: AtomicU32::new(host.random() as u32),
            cache: Cache::new(config.cache_budget_bytes),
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
        let stats = Stats::of(query);
        let answer = line.note(self.0.ask(question, stats).await)?;
        Ok(Answer { rows: answer.rows.map(move |rows| line.note(rows)).boxed(), ..answer })
    }
}

impl Shared {
    fn check(&self, origin: Origin) -> Result<()> {
        (origin == self.origin)
            .then_some(())
            .ok_or_else(|| Error::unavailable("the gateway has restarted"))
    }

    async fn ask(self: &Arc<Self>, question: Question, stats: Stats) -> Result<Answer> {
        question.rights.require(Right::Read)?;
        let full = |_| Error::new(Code::Overloaded, "this gateway is running too many queries");
        let running = self.running.clone().try_acquire_owned().map_err(full)?;
        let deadline = question.deadline();
        let session: Session =
            question.session.as_deref().map_or(Ok(Session::default()), str::parse)?;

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

        let now_micros = self.tree.host.wall_clock_micros();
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
