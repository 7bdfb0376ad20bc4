//! The way of one statement through a gateway: admission, the linearizable read, planning, and then
//! either the result cache or a run.

use std::sync::{Arc, atomic::Ordering};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tallyfold_host::{Class, Work};
use tallyfold_ledger::Transaction;
use tallyfold_model::{Catalog, Code, Error, Reason, Result, Right, Snapshot, Span};
use tallyfold_sql::{Clock, LONG_TEXT_BYTES, Planned, PlannedQuery};
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    Answer, Binding, Change, Gateway, OnUnreachable, Order, Outcome, QueryRequest, ReadAt, Shared,
    Stats,
    access::{authorize, authorize_query, check_renames},
    admitter::Admitter,
    barrier,
    bound::Under,
    ddl::{dependencies_of, step_of},
    delete::{run_or_pass_on, truncate},
    names::redefined,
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
    pub async fn run(&self, request: &QueryRequest) -> Result<Outcome> {
        self.answer(request, None, None).await
    }

    /// The same for a statement that is known to leave no order.
    pub async fn ask(&self, request: QueryRequest) -> Result<Answer> {
        let (answer, None) = self.run(&request).await? else { return Err(Error::met_a_bug()) };
        Ok(answer)
    }

    /// A part of a statement comes with that statement's binding, and may have its plan already.
    pub(super) async fn answer(
        &self,
        request: &QueryRequest,
        part: Option<&Binding>,
        plan: Option<&PlannedQuery>,
    ) -> Result<Outcome> {
        let [_, serial @ ..] = self.0.asked.fetch_add(1, Ordering::Relaxed).to_be_bytes();
        let query = QueryId { gateway: self.0.origin.gateway, serial };
        let line = request.line.clone().unwrap_or_default();
        line.begin(|| self.0.log.begin(query, "query", Some(&request.sql)));
        let deadline = request.deadline();
        let work = Work::current().unwrap_or_else(|| Work::new(Class::Lookup));
        let asked = request.as_of.map_or(ReadAt::present(request.pinned), ReadAt::LookBack);
        let mut at = part.map_or(asked, |it| it.at);
        let answering = async {
            let mut in_doubt = Span::default();
            if let (Some(micros), None) = (request.as_of_micros, part) {
                let chosen = timeout_at(deadline, Box::pin(self.0.snapshots_at(micros))).await;
                in_doubt = chosen.map_err(|_| self.0.ledger.unanswered())??;
                at = ReadAt::LookBack(in_doubt.after);
            }
            loop {
                let stats = Stats::of(query, work.clone());
                request.runs.iter().for_each(|runs| runs.lock().push(stats.clone()));
                let statement = match part {
                    Some(it) => Statement::new(&self.0, request, it.clone(), deadline, stats)?,
                    None => Statement::begin(self, request, at, deadline, stats).await?,
                };
                let last_ddl = statement.binding.committed.last_ddl;
                let error = match statement.answer(plan).await {
                    Err(error) if Instant::now() < deadline => error,
                    Ok(outcome) if !in_doubt.is_empty() => {
                        let checking = Box::pin(self.0.require_alike(
                            outcome.0.is_read && at == ReadAt::LookBack(in_doubt.after),
                            outcome.0.tables.clone(),
                            in_doubt,
                        ));
                        timeout_at(deadline, checking).await.map_err(|_| request.too_late())??;
                        return Ok(outcome);
                    }
                    outcome => return outcome,
                };
                // A table may have been purged under it, and another have taken the name in the same commit.
                let is_outdated = error.is(Reason::PlanAgain)
                    || error.code == Code::UnknownTable && !self.0.has_no_ddl_after(last_ddl);
                let is_alone =
                    request.transaction.is_none() && request.pinned.is_none() && part.is_none();
                match error.code {
                    _ if is_outdated && part.is_some() => return Err(redefined()),
                    _ if is_outdated => {}
                    // A name may have come to its meaning just before that time.
                    Code::UnknownTable | Code::BadRequest
                        if !in_doubt.is_empty() && at == ReadAt::LookBack(in_doubt.after) =>
                    {
                        at = ReadAt::LookBack(in_doubt.through)
                    }
                    // A change that commits by itself has lost to a rival, and is planned again.
                    Code::SerializationFailure if is_alone => {}
                    // A replica also restarts when nothing is amiss, to take another lease.
                    Code::Unavailable if self.0.ledger.is_restarting() => sleep(RETRY).await,
                    _ => return Err(error),
                }
            }
        };
        let (answer, order) = line.note(work.run(answering.boxed()).await)?;
        // The result cache answers without a run.
        if answer.is_read && !answer.tables.is_empty() && at.look_back().is_none() {
            let mut reads = request.reads.lock();
            reads.note_query(&answer.tables, &answer.names.relations, answer.snapshot);
            reads.note_covered(answer.snapshot);
        }
        let rows = work.read(answer.rows).map(move |rows| line.note(rows));
        Ok((Answer { rows: rows.boxed(), ..answer }, order))
    }
}

/// A statement that has learned how fresh its answer must be.
pub struct Statement<'a> {
    pub gateway: &'a Arc<Shared>,
    pub request: &'a QueryRequest,
    pub session: Session,
    pub stats: Stats,
    pub deadline: Instant,
    /// Its overlay comes to include what its transaction has removed or replaced.
    pub binding: Binding,
    /// The binding's, as its transaction and its token see that.
    pub catalog: Arc<Catalog>,
    pub clock: Clock,
    /// The only snapshot at which that overlay is known to be right, if there is any such.
    pub fixed: Option<Snapshot>,
    place: StatementPlace<'a>,
}

impl<'a> Statement<'a> {
    fn new(
        gateway: &'a Arc<Shared>,
        request: &'a QueryRequest,
        binding: Binding,
        deadline: Instant,
        stats: Stats,
    ) -> Result<Self> {
        let catalog = binding.overlay.catalog(request.catalog(binding.committed.clone())?);
        stats.costs().concealed = catalog.concealed.clone();
        Ok(Self {
            gateway,
            request,
            session: request.session.as_deref().map_or(Ok(Session::default()), str::parse)?,
            stats,
            deadline,
            catalog,
            binding,
            clock: gateway.clock_at(gateway.tree.host.wall_clock_micros(), request),
            fixed: None,
            place: gateway.places.of(request, false),
        })
    }

    async fn begin(
        whole @ Gateway(gateway): &'a Gateway,
        request: &'a QueryRequest,
        at: ReadAt,
        deadline: Instant,
        stats: Stats,
    ) -> Result<Self> {
        let under_own_catalog =
            || Self::new(gateway, request, whole.binding(at), deadline, stats.clone());
        if request.transaction.as_ref().is_some_and(|it| !it.steps().is_empty())
            && let Ok(statement) = under_own_catalog()
            && statement.only_appends()
        {
            return Ok(statement);
        }
        // Only the places bound the memory of long texts, and the pile that grows in an outage.
        let (is_long, mut place) =
            (request.sql.len() > LONG_TEXT_BYTES, gateway.places.of(request, false));
        if is_long {
            place.run_at_once()?;
        } else if gateway.ledger.leader().is_none() {
            place.set_kind(gateway.is_like_a_lookup(request));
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
        let clock =
            gateway.clock_at(gateway.clock.read_since(arrival, &gateway.tree.host), request);
        let mut statement = under_own_catalog()?;
        let (seen, version) = (statement.session.snapshot, statement.catalog.version);
        if statement.binding.required.max(version) < seen {
            return Err(Error::new(Code::BadRequest, "session: it is from another cluster"));
        }
        statement.binding.required = heard.max(version).max(seen);
        Ok(Self { clock, place, ..statement })
    }

    /// Whether it adds a row to a table without a key, for which its transaction has rows already. The commit
    /// fails if that table has lost its name, so the statement need not ask the ledger for news.
    fn only_appends(&self) -> bool {
        let QueryRequest { transaction, search_path, .. } = self.request;
        matches!(self.gateway.bound.bind(self), Some(Planned::Change(tallyfold_sql::Statement::Write(it)))
            if transaction.as_ref().is_some_and(|steps| steps.has_inserted(it.table))
                && !self.catalog.tables[&it.table].is_keyed()
                && search_path.as_ref().is_none_or(|it| it.schemas.len() <= 1))
    }

    pub fn may_cache(&self) -> bool {
        // Caches go by a table's id, and a pending id means another table in each transaction.
        let has_written =
            self.request.transaction.as_ref().is_some_and(|it| !it.steps().is_empty());
        self.request.cache
            && self.binding.at == ReadAt::Newest
            && !has_written
            && self.binding.overlay.is_empty()
    }

    async fn answer(mut self, plan: Option<&PlannedQuery>) -> Result<Outcome> {
        let (bound, request) = (&self.gateway.bound, self.request);
        if self.may_cache() && !request.is_part && request.rights.require(Right::Read).is_ok() {
            let text = Under::TextOf(self.catalog.user.as_deref());
            let known = bound.entry(request, text, false);
            if let Some(entry) = known.filter(|it| !it.has_lookup(&self.gateway.lookups)) {
                return entry.answer(self).await;
            } else if let Some(planned) = bound.bind(&self).filter(|it| self.comes_once(it)) {
                self.authorize(&planned)?;
                return self.execute(planned).await;
            } else if let Some(entry) = bound.entry(request, text, true) {
                return entry.answer(self).await;
            }
        }
        if request.is_part {
            self.place.run(self.deadline).await?;
        }
        // Rows in hand are part of the catalog, which the plan was made without.
        let mut planned = match plan {
            Some(plan) if self.catalog.uncommitted.is_empty() => Planned::Query(plan.clone()),
            _ => self.plan_under_former_types().await?,
        };
        if let Planned::Query(query) | Planned::Explain(query, _) = &planned {
            let deadline = self.deadline;
            let reading = timeout_at(deadline, async {
                self.binding.check_columns(query).await?;
                self.catalog_with_own_writes(query).await
            });
            if let Some(catalog) = Box::pin(reading).await.map_err(|_| request.too_late())?? {
                self.catalog = catalog;
                planned = self.plan().await?;
                if let Planned::Query(query) | Planned::Explain(query, _) = &mut planned
                    && let Some(own_rows) = request.own_rows.clone()
                {
                    query.stream_own_rows(Arc::new(move |table| own_rows.stream(table)));
                }
            }
        }
        self.execute(planned).await
    }

    /// Whether it is an `INSERT` or one of many lookups with ever new keys, whose text is not worth keeping.
    fn comes_once(&self, planned: &Planned) -> bool {
        !matches!(planned, Planned::Query(it) if !self.gateway.lookups.is_lookup(it, &self.catalog))
    }

    /// A look back reads each column as it was before any later `ALTER COLUMN TYPE`. A change, and each
    /// query that it makes, is planned under the present types.
    async fn plan_under_former_types(&mut self) -> Result<Planned> {
        let at = self.binding.at.look_back().filter(|_| !self.request.is_part);
        let former = |catalog: &Catalog| catalog.with_types_at(at?).map(Arc::new);
        if let Some(both) = former(&self.catalog).zip(former(&self.binding.committed)) {
            let present = (self.catalog.clone(), self.binding.committed.clone());
            (self.catalog, self.binding.committed) = both;
            match Box::pin(self.plan()).await {
                Ok(Planned::Change(_)) => {}
                Err(error) if !error.code.is_retryable() => {}
                outcome => return outcome,
            }
            (self.catalog, self.binding.committed) = present;
        }
        self.plan().await
    }

    /// The newest snapshot that this gateway has, or the required one if the statement's names may
    /// mean something else by now. To plan again instead could go on for ever.
    pub fn newest(&self) -> Snapshot {
        if let Some(fixed) = self.fixed {
            return fixed;
        }
        let newest = self.gateway.ledger.applied().max(self.binding.required);
        if self.gateway.has_no_ddl_after(self.catalog.last_ddl) {
            newest
        } else {
            self.binding.required
        }
    }

    /// Fails if the caller lacks the right to what was planned.
    pub async fn plan(&mut self) -> Result<Planned> {
        let (Shared { bound, planner, .. }, request) = (&**self.gateway, self.request);
        if let Some(planned) = bound.bind(self) {
            return self.authorize(&planned).map(|()| planned);
        }
        self.place.set_kind(self.gateway.is_like_a_lookup(request));
        self.place.run(self.deadline).await?;
        let planning =
            planner.sandboxed().plan(&request.sql, &self.catalog, self.clock, request.cache);
        let planned = timeout_at(self.deadline, Box::pin(planning))
            .await
            .map_err(|_| request.too_late())??;
        self.authorize(&planned)?;
        bound.keep(self, &planned);
        Ok(planned)
    }

    fn authorize(&self, planned: &Planned) -> Result<()> {
        match planned {
            Planned::Change(tallyfold_sql::Statement::Write(write)) => {
                self.request.require_rows_writable(&self.catalog.tables[&write.table].spec.name)?;
            }
            Planned::Change(_) => self.request.require_writable()?,
            _ => {}
        }
        authorize(&self.request.rights, planned, &self.catalog, &self.binding.committed)
    }

    pub async fn execute(mut self, planned: Planned) -> Result<Outcome> {
        use tallyfold_sql::Statement::{AlterTable, Several, Truncate, Write};
        let (mut answer, change) = match planned {
            Planned::Query(query) => return Ok((self.run(&query).await?, None)),
            Planned::Explain(query, explanation) => {
                barrier::refuse("EXPLAIN", &query, &self.catalog)?;
                let (run, session) = (self.start(&query)?, self.session.clone());
                let answer =
                    Box::pin(run.explain(&query, &explanation, self.request, session)).await?;
                return Ok((self.hand_over(answer), None));
            }
            Planned::Change(Truncate(id)) => (self.nothing(), Some(truncate(&self, id)?)),
            Planned::Change(Several(_, parts)) => (self.nothing(), Some(Change::Several(parts))),
            Planned::Change(Write(write)) => {
                let deleting = timeout_at(self.deadline, Box::pin(run_or_pass_on(&self, write)));
                deleting.await.map_err(|_| self.request.too_late())??
            }
            Planned::Change(change) => {
                let mut dependencies =
                    dependencies_of(&change, &self.catalog, &self.binding.committed);
                if let Some(name) = change.new_name() {
                    dependencies.add_schema_of(name, &self.binding.committed);
                }
                let step = step_of(&change, &self.catalog, self.gateway.ledger.undrop_grace())?;
                let then = if let AlterTable { then, .. } = change { then } else { Vec::new() };
                (self.nothing(), step.map(|step| Change::Step(step.into(), dependencies, then)))
            }
        };
        self.binding.required = self.binding.required.max(answer.snapshot);
        let order = match change {
            Some(Change::Step(step, dependencies, then))
                if self.request.transaction.is_none() && then.is_empty() =>
            {
                let mut change = Transaction::from(*step);
                change.depend_on(dependencies);
                answer.snapshot = Box::pin(self.commit(change)).await?;
                None
            }
            change => change.map(|change| Order { binding: self.binding, change }),
        };
        Ok((answer, order))
    }

    /// The answer to a change, before it says what has changed.
    pub fn nothing(&self) -> Answer {
        Answer::without_rows(self.newest(), self.session.to_string(), self.stats.clone())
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
        self.place.set_kind(self.gateway.lookups.is_lookup(query, &self.catalog));
        self.place.run(self.deadline).await?;
        self.gateway.ledger.news_sent().await;
        // A run's future is large, and a statement that the result cache answers need not carry it.
        let running =
            Box::pin(self.start(query)?.answer(query, self.request, self.session.clone()));
        let mut answer = running.await;
        if barrier::reads_concealed(query, &self.catalog) {
            let hiding = |it: Answer| Answer {
                rows: it.rows.map_err(barrier::without_details).boxed(),
                ..it
            };
            answer = answer.map(hiding).map_err(barrier::without_details);
        }
        let answer = answer?;
        self.require_removals_hidden(&answer)?;
        Ok(self.hand_over(answer))
    }

    /// Every read of a table begins here. It needs the right to read even within a statement that has
    /// another, since a `DELETE` that is rolled back would otherwise tell what the rows hold.
    pub fn start(&self, query: &PlannedQuery) -> Result<Run<'a>> {
        authorize_query(&self.request.rights, query)?;
        if self.binding.at.look_back().is_some() {
            barrier::refuse("as_of", query, &self.catalog)?;
        }
        self.binding.check_names(&query.names)?;
        if self.binding.at.look_back().is_none() {
            let ids = query.fragments.iter().map(|it| &it.table).chain(query.later_tables());
            let tables = ids.filter_map(|id| self.catalog.tables.get(id));
            let oldest = self.binding.at.fixed().unwrap_or(self.binding.required);
            self.request.reads.lock().note_query(tables, &query.names.relations, oldest);
        }
        let mut run =
            Run::new(self, Admitter::new(self.gateway, self.request, self.place.clone()))?;
        // A partial answer would have to say what it lacks.
        if barrier::reads_concealed(query, &self.catalog) {
            run.on_unreachable = run.on_unreachable.never_partial();
        }
        Ok(run)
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
    /// Whether a text looks like that of an earlier lookup.
    fn is_like_a_lookup(&self, request: &QueryRequest) -> bool {
        self.bound
            .entry(request, Under::Outline, false)
            .is_some_and(|it| it.has_lookup(&self.lookups))
    }

    /// The clock by which a request's fragments are planned.
    pub(super) fn clock_at(&self, now_micros: i64, request: &QueryRequest) -> Clock {
        request.clock(now_micros).under(self.net.versions().usable())
    }
}
