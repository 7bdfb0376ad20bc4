//! A gateway's side of a question: from SQL text to an answer that names its snapshot.

mod cache;
mod directory;
mod explain;
mod floors;
mod gathering;
mod question;
mod rounds;
mod run;
mod session;
mod shuffle;

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

use arrow::{
    array::{RecordBatch, StringArray},
    datatypes::DataType,
};
use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_host::Host;
use tallyfold_ledger::Ledger;
use tallyfold_model::{Catalog, Code, Error, Result, Right, Snapshot, Table};
use tallyfold_net::Net;
use tallyfold_sql::{Accuracy, Fragment, OutputColumn, Planner, Query, Statement, error_of};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout_at},
};

pub use self::question::{Answer, Missing, OnUnreachable, Question, Stats};
use self::{cache::Cache, directory::Directories, run::Run, session::Session};
use crate::{
    Memory, QueryConfig,
    error::OrModelError,
    hedge::Hedger,
    log::{Log, QueryId},
    messages::{Origin, Recall, Strays},
    plan::Plan,
    region::open_ended,
    tree::Tree,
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
            log: Log::new(),
            // So that ids differ from those of its last life.
            asked: AtomicU32::new(host.random() as u32),
            cache: Cache::new(config.cache_budget_bytes),
            tree: Tree { host: host.clone(), hedger: Hedger::new(net.clone()), config, memory },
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

    /// Runs one statement. Dropping the future, or the answer's rows, stops the work on every node.
    pub async fn ask(&self, question: Question) -> Result<Answer> {
        let [_, serial @ ..] = self.0.asked.fetch_add(1, Ordering::Relaxed).to_be_bytes();
        let query = QueryId { gateway: self.0.origin.gateway, serial };
        let mut line = self.0.log.begin(query, "query", Some(&question.sql));
        let answer = line.note(self.0.ask(question, Stats::of(query)).await)?;
        Ok(Answer { rows: answer.rows.map(move |rows| line.note(rows)).boxed(), ..answer })
    }
}

impl Shared {
    fn check(&self, origin: Origin) -> Result<()> {
        (origin == self.origin)
            .then_some(())
            .ok_or_else(|| Error::unavailable("the gateway has restarted"))
    }

    fn compile(
        &self,
        catalog: &Catalog,
        snapshot: Snapshot,
        fragment: &Fragment,
    ) -> Result<Arc<Plan>> {
        let table = catalog.tables[&fragment.table].clone();
        if snapshot < table.created {
            let message =
                format!("there was no table {:?} at snapshot {snapshot}", table.spec.name);
            return Err(Error::new(Code::UnknownTable, message));
        }
        let fragment = self.open_ended(&table, snapshot, fragment)?;
        Plan::compile(&self.planner, table, fragment).map(Arc::new)
    }

    fn open_ended(
        &self,
        table: &Table,
        snapshot: Snapshot,
        fragment: &Fragment,
    ) -> Result<Fragment> {
        let shards = self.shards(table, snapshot)?;
        let latest_row = shards.iter().filter_map(|shard| Some(shard.extent.times?.last)).max();
        Ok(Fragment {
            filter: open_ended(&fragment.filter, &table.spec, latest_row),
            ..fragment.clone()
        })
    }

    async fn ask(self: &Arc<Self>, question: Question, stats: Stats) -> Result<Answer> {
        question.rights.require(Right::Read)?;
        let full = |_| Error::new(Code::Overloaded, "this gateway is running too many queries");
        let running = self.running.clone().try_acquire_owned().map_err(full)?;
        let deadline = Instant::now() + question.timeout.min(LONGEST_TIMEOUT);
        let session: Session =
            question.session.as_deref().map_or(Ok(Session::default()), str::parse)?;

        // Read only now, after the question has arrived: the answer must hold all that was
        // acknowledged before then, and see every table that was made before then.
        let patience = match question.on_unreachable {
            OnUnreachable::Wait => deadline,
            _ => deadline.min(Instant::now() + LONGEST_ELECTION),
        };
        let no_ledger =
            |_| Error::unavailable("this gateway cannot reach a majority of the ledger");
        timeout_at(patience, self.ledger.newest()).await.map_err(no_ledger)??;
        let catalog = self.ledger.catalog();
        let newest = self.ledger.applied().max(catalog.version);
        if newest < session.snapshot {
            return Err(Error::new(Code::BadRequest, "session: it is from another cluster"));
        }

        let (planner, sql, tables) = (self.planner.clone(), question.sql.clone(), catalog.clone());
        let now_micros = self.tree.host.wall_clock_micros();
        let statement = self.tree.host.compute(move || planner.plan(&sql, &tables, now_micros));
        let mut answer = match statement.await? {
            Statement::Query(query) => {
                self.answer(&query, &question, catalog, newest, session, deadline, stats).await?
            }
            Statement::Explain { analyze, query } => {
                let mut lines = explain::plan(self, &catalog, newest, query.clone())?;
                let mut answer = Answer::without_rows(newest, session.to_string(), stats.clone());
                if analyze {
                    answer = self
                        .answer(&query, &question, catalog, newest, session, deadline, stats)
                        .await?;
                    let count = answer
                        .rows
                        .by_ref()
                        .try_fold(0, async |rows, batch| Ok(rows + batch.num_rows()));
                    let rows =
                        timeout_at(deadline, count).await.map_err(|_| too_late(&question))??;
                    lines.extend(explain::costs(&answer.stats, rows));
                }
                let (name, data_type) = ("QUERY PLAN", DataType::Utf8);
                let lines =
                    RecordBatch::try_from_iter([(name, Arc::new(StringArray::from(lines)) as _)]);
                answer.columns =
                    vec![OutputColumn { name: name.into(), data_type, bound: Accuracy::Exact }];
                answer.rows = stream::iter([lines.or_model()]).boxed();
                answer
            }
            change => {
                question.rights.require(Right::Admin)?;
                let snapshot = timeout_at(deadline, self.change_catalog(change)).await;
                Answer::without_rows(
                    snapshot.map_err(|_| too_late(&question))??,
                    session.to_string(),
                    stats,
                )
            }
        };
        // The question keeps its place, and its deadline, until the last row has been taken.
        let late = too_late(&question);
        let rows = stream::try_unfold((answer.rows, running, late), move |mut state| async move {
            let next = timeout_at(deadline, state.0.try_next()).await;
            Ok(next.map_err(|_| state.2.clone())??.map(|batch| (batch, state)))
        });
        answer.rows = rows.boxed();
        Ok(answer)
    }

    #[allow(clippy::too_many_arguments)]
    async fn answer(
        self: &Arc<Self>,
        query: &Query,
        question: &Question,
        catalog: Arc<Catalog>,
        newest: Snapshot,
        session: Session,
        deadline: Instant,
        stats: Stats,
    ) -> Result<Answer> {
        let snapshot = question.as_of.unwrap_or(newest);
        if newest < snapshot {
            let message = format!("as_of: the newest snapshot is {newest}, not {snapshot}");
            return Err(Error::new(Code::BadRequest, message));
        }
        let mut run = Run {
            gateway: self,
            catalog,
            snapshot,
            may_cache: question.cache && question.as_of.is_none(),
            on_unreachable: question.on_unreachable,
            deadline,
            stats,
            left_out: BTreeSet::new(),
            counted: BTreeSet::new(),
            tables: BTreeSet::new(),
            waiting_for: None,
        };
        // A look back is held to nothing that the session has seen, and adds nothing to it.
        let is_look_back = question.as_of.is_some();
        let seen = if is_look_back { Session::default() } else { session.clone() };
        let outcome = timeout_at(deadline, run.under_one_floor(query, &seen, is_look_back)).await;
        let (rows, missing) =
            outcome.map_err(|_| run.waiting_for.take().unwrap_or_else(|| too_late(question)))??;
        let snapshot = run.snapshot;
        let session = match is_look_back || run.tables.is_empty() {
            true => session,
            false => session.after(snapshot, run.left_out.iter().copied()),
        };
        Ok(Answer {
            columns: query.columns.clone(),
            rows: rows.map_err(error_of).boxed(),
            snapshot,
            missing,
            session: session.to_string(),
            stats: run.stats,
        })
    }

    async fn change_catalog(&self, change: Statement) -> Result<Snapshot> {
        let ledger = &self.ledger;
        match change {
            Statement::CreateTable { spec, if_not_exists } => {
                ledger.create_table(spec, if_not_exists).await
            }
            Statement::DropTable { name, if_exists } => ledger.drop_table(&name, if_exists).await,
            Statement::CreateView { name, table, select, if_not_exists } => {
                ledger.create_view(name, table, select, if_not_exists).await
            }
            Statement::DropView { name, if_exists } => ledger.drop_view(&name, if_exists).await,
            Statement::Query(_) | Statement::Explain { .. } => unreachable!("these change nothing"),
        }
    }
}

/// A gateway that has not reached the ledger by then is cut off, and a client that asked not to
/// wait is better served by another.
const LONGEST_ELECTION: std::time::Duration = std::time::Duration::from_secs(4);
/// Longer than anyone waits, and short enough to add to the clock.
const LONGEST_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(24 * 3600);

fn too_late(question: &Question) -> Error {
    Error::new(Code::Timeout, format!("no answer within {} ms", question.timeout.as_millis()))
}
