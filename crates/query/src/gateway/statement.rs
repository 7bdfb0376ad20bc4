//! The way of one statement through a gateway: admission, the linearizable read, planning, and then
//! either the result cache or a run.

use std::sync::{Arc, atomic::Ordering};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tallyfold_host::{Class, Work};
use tallyfold_ledger::Transaction;
use tallyfold_model::{Catalog, Code, Error, Reason, Result, Snapshot};
use tallyfold_sql::{Clock, LONG_TEXT_BYTES, Planned, PlannedQuery};
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    Answer, Gateway, OnUnreachable, Overlay, QueryRequest, Shared, Stats,
    access::{authorize, authorize_query, check_renames},
    admitter::Admitter,
    names::{check_bindings, check_names, check_part, redefined},
    places::StatementPlace,
    run::Run,
    session::Session,
};
use crate::{
    log::QueryId,
    tuning::gateway::{LONGEST_ELECTION, RETRY},
};

impl Gateway {
    /// Runs one statement. Dropping the future, or the answer's rows, stops the work on every node.
    pub async fn ask(&self, mut request: QueryRequest) -> Result<Answer> {
        let [_, serial @ ..] = self.0.asked.fetch_add(1, Ordering::Relaxed).to_be_bytes();
        let query = QueryId { gateway: self.0.origin.gateway, serial };
        let line = request.line.take().unwrap_or_default();
        line.begin(|| self.0.log.begin(query, "query", Some(&request.sql)));
        let deadline = request.deadline();
        let work = Work::current().unwrap_or_else(|| Work::new(Class::Lookup));
        let answering = async {
            if let Some(micros) = request.as_of_micros {
                let chosen = timeout_at(deadline, Box::pin(self.0.snapshot_at(micros))).await;
                request.as_of = Some(chosen.map_err(|_| self.0.ledger.unanswered())??);
            }
            loop {
                let stats = Stats::of(query, work.clone());
                request.runs.iter().for_each(|runs| runs.lock().push(stats.clone()));
                let statement = Statement::begin(&self.0, &request, deadline, stats);
                let statement = statement.await?;
                let last_ddl = statement.committed.last_ddl;
                match statement.answer().await {
                    // A table was purged under it, and another may have taken the name in the same commit.
                    Err(Error { code: Code::UnknownTable, .. })
                        if !self.0.has_no_ddl_after(last_ddl) && Instant::now() < deadline => {}
                    // Only the statement of which this is a part can begin again.
                    Err(error) if error.is(Reason::Redefined) => return Err(error),
                    // A change that commits by itself has lost to a rival, and is planned again.
                    Err(Error { code: Code::SerializationFailure, .. })
                        if request.transaction.is_none()
                            && request.pinned.is_none()
                            && Instant::now() < deadline => {}
                    Err(error) if error.is(Reason::PlanAgain) && Instant::now() < deadline => {}
                    // A replica also restarts when nothing is amiss, to take another lease.
                    Err(Error { code: Code::Unavailable, .. })
                        if self.0.ledger.is_restarting() && Instant::now() < deadline =>
                    {
                        sleep(RETRY).await;
                    }
                    outcome => return outcome,
                }
            }
        };
        let answer = line.note(work.run(answering.boxed()).await)?;
        // The result cache answers without a run.
        if answer.is_read && !answer.tables.is_empty() && !request.looks_back() {
            let mut reads = request.reads.lock();
            reads.note_query(&answer.tables, &answer.names.relations, answer.snapshot);
            reads.note_covered(answer.snapshot);
        }
        let rows = work.read(answer.rows).map(move |rows| line.note(rows));
        Ok(Answer { rows: rows.boxed(), ..answer })
    }
}

/// A statement that has learned how fresh its answer must be.
pub struct Statement<'a> {
    pub gateway: &'a Arc<Shared>,
    pub request: &'a QueryRequest,
    pub session: Session,
    pub stats: Stats,
    pub deadline: Instant,
    pub catalog: Arc<Catalog>,
    /// The same without its transaction's changes, and with the tables that its token is not for.
    committed: Arc<Catalog>,
    /// The oldest snapshot that it may be answered at. The catalog is that of this snapshot.
    pub required: Snapshot,
    pub now_micros: i64,
    /// Its request's, with what its transaction has removed or replaced.
    pub overlay: Overlay,
    /// The only snapshot at which that is known to be right, if there is any such.
    pub fixed: Option<Snapshot>,
    place: StatementPlace<'a>,
}

impl<'a> Statement<'a> {
    async fn begin(
        gateway: &'a Arc<Shared>,
        request: &'a QueryRequest,
        deadline: Instant,
        stats: Stats,
    ) -> Result<Self> {
        let session: Session =
            request.session.as_deref().map_or(Ok(Session::default()), str::parse)?;
        let place = gateway.places.of(request, gateway.lookups.plans.have_one_like(&request.sql));
        // Only the places bound the memory of long texts, and the pile that grows in an outage.
        let is_long = request.sql.len() > LONG_TEXT_BYTES;
        if is_long {
            place.run_at_once()?;
        } else if gateway.ledger.leader().is_none() {
            place.wait()?;
        }
        let arrival = gateway.clock.mark();

        // Read only now, after the query has arrived: the answer must hold all that was
        // acknowledged before then, and see every table that was made before then.
        let may_give_up = request.on_unreachable != OnUnreachable::Wait;
        let reading = match request.is_looping {
            true => gateway.ledger.newest_at_once().left_future(),
            false => gateway.ledger.newest().right_future(),
        };
        let heard = tokio::select! {
            biased;
            newest = timeout_at(deadline, reading) => newest.ok(),
            () = gateway.ledger.cut_off(LONGEST_ELECTION), if may_give_up => None,
            why = gateway.ledger.isolated(), if !request.insists_on_waiting => Some(Err(why)),
        };
        let heard = heard.ok_or_else(|| gateway.ledger.unanswered())??;
        if !is_long {
            place.leave();
        }
        let applied = gateway.ledger.applied();
        let committed = gateway.ledger.catalog();
        let catalog = request.catalog(committed.clone())?;
        if applied.max(catalog.version) < session.snapshot {
            return Err(Error::new(Code::BadRequest, "session: it is from another cluster"));
        }
        Ok(Self {
            required: heard.max(catalog.version).max(session.snapshot),
            now_micros: request.now_micros(gateway.clock.read_since(arrival, &gateway.tree.host)),
            gateway,
            request,
            session,
            stats,
            deadline,
            catalog,
            committed,
            overlay: request.overlay.clone(),
            fixed: None,
            place,
        })
    }

    async fn answer(mut self) -> Result<Answer> {
        if let Some(query) = self.plan_of_lookup() {
            return self.run(&query).await;
        }
        // Only a run compares a part's names with those of its statement.
        let is_plain = self.request.planned_at.is_none_or(|at| self.committed.last_ddl <= at);
        match is_plain.then(|| self.gateway.results.entry(self.request)).flatten() {
            Some(entry) => entry.answer(self).await,
            None => {
                let mut planned = self.plan_under_former_types().await?;
                if let Planned::Query(query) | Planned::Explain(query, _) = &planned {
                    let (deadline, late) = (self.deadline, self.request.too_late());
                    let reading = timeout_at(deadline, async {
                        check_bindings(self.request, &self.committed, query).await?;
                        self.catalog_with_own_writes(query).await
                    });
                    if let Some(catalog) = Box::pin(reading).await.map_err(|_| late)?? {
                        self.catalog = catalog;
                        planned = self.plan().await?;
                        if let Planned::Query(query) | Planned::Explain(query, _) = &mut planned
                            && let Some(own_rows) = self.request.own_rows.clone()
                        {
                            query.stream_own_rows(Arc::new(move |table| own_rows.stream(table)));
                        }
                    }
                }
                self.execute(planned).await
            }
        }
    }

    /// A look back reads each column as it was before any later `ALTER COLUMN TYPE`. A change, and each
    /// query that it makes, is planned under the present types.
    async fn plan_under_former_types(&mut self) -> Result<Planned> {
        let at = self.request.as_of.filter(|_| !self.request.is_part);
        let former = |catalog: &Catalog| catalog.with_types_at(at?).map(Arc::new);
        if let Some(both) = former(&self.catalog).zip(former(&self.committed)) {
            let present = (self.catalog.clone(), self.committed.clone());
            (self.catalog, self.committed) = both;
            match Box::pin(self.plan()).await {
                Ok(Planned::Change(_)) => {}
                Err(error) if !error.code.is_retryable() => {}
                outcome => return outcome,
            }
            (self.catalog, self.committed) = present;
        }
        self.plan().await
    }

    /// The newest snapshot that this gateway has, or the required one if the statement's names may
    /// mean something else by now. To plan again instead could go on for ever.
    pub fn newest(&self) -> Snapshot {
        if let Some(fixed) = self.fixed {
            return fixed;
        }
        let newest = self.gateway.ledger.applied().max(self.required);
        if self.gateway.has_no_ddl_after(self.catalog.last_ddl) { newest } else { self.required }
    }

    pub fn clock(&self) -> Clock {
        self.gateway.clock_at(self.now_micros, self.request)
    }

    /// Fails if the caller lacks the right to what was planned.
    pub async fn plan(&mut self) -> Result<Planned> {
        self.place.run(self.deadline).await?;
        let QueryRequest { sql, .. } = self.request;
        let sandboxed = self.gateway.planner.sandboxed();
        let planning = sandboxed.plan(sql, &self.catalog, self.clock(), self.request.cache);
        let outcome = timeout_at(self.deadline, Box::pin(planning)).await;
        let planned = match outcome.map_err(|_| self.request.too_late())? {
            // The text of a part names columns that its client may never have written.
            Err(Error { code: Code::BadSql | Code::UnknownTable, .. })
                if self.request.planned_at.is_some_and(|at| at < self.committed.last_ddl) =>
            {
                return Err(redefined());
            }
            planned => planned?,
        };
        if matches!(planned, Planned::Change(_)) {
            self.request.require_writable()?;
        }
        authorize(&self.request.rights, &planned, &self.catalog, &self.committed)?;
        if let Planned::Query(query) = &planned {
            self.keep_plan_of_lookup(query);
        }
        Ok(planned)
    }

    pub async fn execute(mut self, planned: Planned) -> Result<Answer> {
        let session = self.session.clone();
        let mut answer = match planned {
            Planned::Query(query) => return self.run(&query).await,
            Planned::Explain(query, explanation) => {
                let run = self.start(&query)?;
                Box::pin(run.explain(&query, &explanation, self.request, session)).await?
            }
            Planned::Change(tallyfold_sql::Statement::Truncate(id)) => {
                super::delete::truncate(&self, id)?
            }
            Planned::Change(tallyfold_sql::Statement::Several(_, parts)) => Answer {
                parts,
                ..Answer::without_rows(self.newest(), session.to_string(), self.stats.clone())
            },
            Planned::Change(tallyfold_sql::Statement::Write(write)) => {
                let deleting = timeout_at(
                    self.deadline,
                    Box::pin(super::delete::run_or_pass_on(&self, write)),
                );
                deleting.await.map_err(|_| self.request.too_late())??
            }
            Planned::Change(change) => {
                let mut dependencies =
                    super::ddl::dependencies_of(&change, &self.catalog, &self.committed);
                if let Some(name) = change.new_name() {
                    dependencies.add_schema_of(name, &self.committed);
                }
                let grace = self.gateway.ledger.undrop_grace();
                let uncommitted = super::ddl::step_of(&change, &self.catalog, grace)?;
                let stats = self.stats.clone();
                Answer {
                    uncommitted,
                    dependencies,
                    parts: match change {
                        tallyfold_sql::Statement::AlterTable { then, .. } => then,
                        _ => Vec::new(),
                    },
                    ..Answer::without_rows(self.newest(), session.to_string(), stats)
                }
            }
        };
        let is_alone = self.request.transaction.is_none() && answer.parts.is_empty();
        if let Some(step) = answer.uncommitted.take_if(|_| is_alone) {
            let mut change = Transaction::from(step);
            change.depend_on(std::mem::take(&mut answer.dependencies));
            answer.snapshot = Box::pin(self.commit(change)).await?;
        }
        Ok(self.hand_over(answer))
    }

    /// Commits a change that is a transaction by itself. After any error but `InDoubt`, it never will.
    async fn commit(&self, change: Transaction) -> Result<Snapshot> {
        check_renames(&self.gateway.ledger, change.steps())?;
        let sending = timeout_at(self.deadline, self.gateway.ledger.transact(change));
        let sending = sending.map(|it| it.unwrap_or_else(|_| Err(self.request.too_late())));
        self.request.commit_sent.during(sending).await
    }

    /// Answers a query from the tables, at the newest snapshot.
    pub async fn run(&mut self, query: &PlannedQuery) -> Result<Answer> {
        // One that has had no need to be planned is asked again and again.
        if !self.place.is_held() {
            self.stats.work().set_turn(Class::Live);
        }
        self.place.set_kind(self.is_lookup(query));
        self.place.run(self.deadline).await?;
        self.gateway.ledger.news_sent().await;
        // A run's future is large, and a statement that the result cache answers need not carry it.
        let running =
            Box::pin(self.start(query)?.answer(query, self.request, self.session.clone()));
        let answer = running.await?;
        self.require_removals_hidden(&answer)?;
        Ok(self.hand_over(answer))
    }

    /// Every read of a table begins here. It needs the right to read even within a statement that has
    /// another, since a `DELETE` that is rolled back would otherwise tell what the rows hold.
    pub fn start(&self, query: &PlannedQuery) -> Result<Run<'a>> {
        authorize_query(&self.request.rights, query)?;
        check_part(self.request, &self.committed, &query.names)?;
        check_names(self.request, &self.committed, &query.names)?;
        if !self.request.looks_back() {
            let ids = query.fragments.iter().map(|it| &it.table).chain(query.later_tables());
            let tables = ids.filter_map(|id| self.catalog.tables.get(id));
            let oldest = self.request.pinned.unwrap_or(self.required);
            self.request.reads.lock().note_query(tables, &query.names.relations, oldest);
        }
        let catalog = self.catalog.clone();
        let stats = self.stats.clone();
        let admitter = Admitter::new(self.gateway, self.request, self.place.clone());
        let run = Run::new(
            self.gateway,
            self.request,
            catalog,
            self.newest(),
            self.deadline,
            stats,
            admitter,
        )?;
        Ok(Run { overlay: self.overlay.clone(), ..run })
    }

    /// Lets others run while this statement waits for one of them.
    pub fn leave_place(&mut self) {
        self.place.leave();
    }

    /// The statement keeps its place, and its deadline, until the last row has been taken.
    fn hand_over(&mut self, answer: Answer) -> Answer {
        let deadline = self.deadline;
        let state = (answer.rows, self.place.leave(), self.request.too_late());
        let rows = stream::try_unfold(state, move |(mut rows, place, late)| async move {
            let next = timeout_at(deadline, rows.try_next()).await.map_err(|_| late.clone())??;
            Ok(next.map(|batch| (batch, (rows, place, late))))
        });
        Answer { rows: rows.boxed(), ..answer }
    }
}

impl Shared {
    /// The clock by which a request's fragments are planned.
    pub(super) fn clock_at(&self, now_micros: i64, request: &QueryRequest) -> Clock {
        let versions = self.net.versions();
        let version = versions.active.unwrap_or(versions.supported.oldest);
        Clock::new(now_micros, request.zone).under(version)
    }
}
