//! A statement's way from any protocol to its answer: by the gateway, or from what this node knows.

use std::{
    borrow::Cow,
    sync::Arc,
    task::{Context, Poll, ready},
};

use arrow::{array::RecordBatch, datatypes::DataType};
use futures::{
    FutureExt, Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tallyfold_host::{Reservation, aside};
use tallyfold_model::{Code, Error, Result};
use tallyfold_query::{Answer, CachedRows, EncodedRows, QueryRequest, Stats};
use tallyfold_sql::{
    Clock, LONG_TEXT_BYTES, OutputColumn, Planned, Statement, Subject, SystemQuery, batch_bytes,
};
use tokio::time::{Instant, timeout_at};

use crate::{
    Facts, Front, Writes,
    activity::Listing,
    expiring::expiring,
    signals::read_targets,
    writes::{RowsSoFar, Scope},
};

/// Queries about the system that may run at once.
pub(crate) const MOST_OF_SYSTEM: usize = 288;
/// A token's share of those. Drivers ask some as they connect, and a whole pool may do so at once.
const SHARE_OF_SYSTEM: usize = 256;
/// Few enough that writing one piece does not hold up other tasks.
const ROWS_A_PIECE: usize = 1024;
/// Only a single row can be larger, since a sandbox sends its rows in smaller pieces.
pub(crate) const QUICK_PIECE_BYTES: usize = 1 << 20;

/// An answer's rows in some format, piece by piece. Those that the result cache keeps come as one
/// piece, and are written once for all the clients that name this format.
pub fn encoded(
    rows: BoxStream<'static, Result<RecordBatch>>,
    cached: Option<CachedRows>,
    format: Cow<'static, str>,
    encode: impl Fn(&RecordBatch) -> Result<EncodedRows> + Clone + Send + Sync + 'static,
) -> BoxStream<'static, Result<EncodedRows>> {
    if let Some(cached) = cached {
        return stream::once(async move { cached.encoded(&format, encode).await }).boxed();
    }
    let write = move |piece: RecordBatch| {
        let encode = encode.clone();
        aside(batch_bytes(&piece) > QUICK_PIECE_BYTES, async move { encode(&piece) })
    };
    in_pieces(rows).and_then(write).boxed()
}

/// The same rows, in batches that are quick to write out.
pub(crate) fn in_pieces(
    rows: impl Stream<Item = Result<RecordBatch>> + Send,
) -> impl Stream<Item = Result<RecordBatch>> + Send {
    let pieces = |batch: RecordBatch| {
        let starts = stream::iter((0..batch.num_rows()).step_by(ROWS_A_PIECE));
        starts.map(move |start| Ok(batch.slice(start, ROWS_A_PIECE.min(batch.num_rows() - start))))
    };
    rows.map_ok(pieces).try_flatten()
}

/// Who asks.
pub struct Caller<'a> {
    /// By what means.
    pub protocol: &'static str,
    /// The process id of its session, if it has one.
    pub pid: Option<i32>,
    /// What `current_setting` gives. Only a query about the system calls this.
    pub settings: &'a (dyn Fn() -> Vec<(String, String)> + Sync),
}

impl Caller<'_> {
    /// One that has no settings.
    pub fn plain(protocol: &'static str) -> Self {
        Self { protocol, pid: None, settings: &Vec::new }
    }
}

pub(crate) async fn before<T>(
    deadline: Instant,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let late = |_| Error::new(Code::Timeout, "no answer in the time allowed");
    timeout_at(deadline, work).await.map_err(late)?
}

impl Front {
    /// Runs one statement, which commits whatever it changes. An answer about the system rests on no
    /// batches, and so comes without facts.
    pub async fn ask(
        &self,
        request: QueryRequest,
        caller: Caller<'_>,
    ) -> Result<(Answer, Option<Facts>)> {
        self.answer(Scope::Alone(Default::default()), request, caller).await
    }

    /// The same within an open transaction, which is given what the statement changes.
    pub async fn ask_in(
        &self,
        writes: &mut Writes,
        request: QueryRequest,
        caller: Caller<'_>,
    ) -> Result<(Answer, Option<Facts>)> {
        let delay_micros = self.statement_delay_micros(&request);
        let request = self.within(writes, QueryRequest { delay_micros, ..request });
        self.answer(Scope::Open(writes), request, caller).await
    }

    /// How long after the start of its transaction a statement comes.
    pub(crate) fn statement_delay_micros(&self, request: &QueryRequest) -> i64 {
        let began_micros = request.began_micros.as_ref().and_then(|it| it.get());
        began_micros.map_or(0, |it| self.host.wall_clock_micros().saturating_sub(*it).max(0))
    }

    /// The request as part of a transaction that has made these changes.
    pub(crate) fn within(&self, writes: &Writes, request: QueryRequest) -> QueryRequest {
        let so_far = || Arc::new(RowsSoFar::new(writes, self)) as _;
        let own_rows = (!writes.is_empty()).then(so_far);
        QueryRequest { transaction: Some(writes.steps().clone()), own_rows, ..request }
    }

    /// The statement is listed in `system.queries` until its rows end or are dropped.
    pub(crate) async fn answer(
        &self,
        scope: Scope<'_>,
        mut request: QueryRequest,
        caller: Caller<'_>,
    ) -> Result<(Answer, Option<Facts>)> {
        let _charge = self.charge_text(&request)?;
        request.started.get_or_insert_with(Instant::now);
        let (deadline, late) = (request.deadline(), request.too_late());
        let commit_sent = request.commit_sent.clone();
        let mut listing = self.activity.list(&mut request, &caller);
        let (work, stop) = (listing.work().clone(), listing.stop().clone());
        let answering = work.run(self.answer_listed(scope, request, caller, &mut listing).boxed());
        let outcome = tokio::select! {
            biased;
            outcome = answering => outcome,
            why = stop.clone().stopped() => Err(why),
        };
        let outcome = outcome.map_err(|error| commit_sent.qualify(error));
        let (mut answer, facts) = outcome.inspect_err(|error| listing.end(Some(error)))?;

        // Rows that the result cache keeps hold nothing else.
        let is_whole = !answer.is_read || answer.cached.is_some();
        if is_whole {
            listing.end(None);
        }
        let mut rows = answer.rows;
        let noting = move |task: &mut Context| {
            let next = ready!(rows.poll_next_unpin(task));
            if !matches!(next, Some(Ok(_))) {
                listing.end(next.as_ref().and_then(|it| it.as_ref().err()));
            }
            Poll::Ready(next)
        };
        answer.rows = stream::poll_fn(noting).boxed();
        if !is_whole {
            let end = timeout_at(deadline, stop.stopped());
            answer.rows = expiring(answer.rows, end.map(|it| it.unwrap_or(late)), &self.host);
        }
        Ok((answer, facts))
    }

    async fn answer_listed(
        &self,
        scope: Scope<'_>,
        request: QueryRequest,
        caller: Caller<'_>,
        listing: &mut Listing,
    ) -> Result<(Answer, Option<Facts>)> {
        let deadline = request.deadline();
        match before(deadline, self.subject(&request.sql)).await? {
            Subject::Data { sql, facts: wanted } => {
                // Queries about the system take no such place, so a token can always stop its own statements.
                listing.hold(self.activity.place_of_token(&request).await?);
                let request = QueryRequest { sql, ..request };
                let mut answer = self.run(scope, &request, listing.stop()).await?;
                let facts = Facts::of(&answer);
                facts.fill_in(&mut answer, &wanted)?;
                Ok((answer, Some(facts)))
            }
            Subject::System(query) => {
                let answering = self.of_system(scope, request, caller, &query, deadline).boxed();
                Ok((before(deadline, answering).await?, None))
            }
        }
    }

    /// Long statements wait for a sandbox before they have a place, so this is what bounds their queue.
    fn charge_text(&self, request: &QueryRequest) -> Result<Option<Reservation>> {
        let bytes = request.sql.len() + request.session.as_ref().map_or(0, String::len);
        let full = || Error::new(Code::Overloaded, "this gateway holds too many long statements");
        if bytes <= LONG_TEXT_BYTES {
            return Ok(None);
        }
        let most_bytes = self.long_texts.total_bytes() / 4 * 3;
        let portion = self.long_texts.ration(request.rationed_token(), most_bytes);
        portion.try_reserve(bytes).ok_or_else(full).map(Some)
    }

    /// The columns that a query's answer would have.
    pub async fn columns(
        &self,
        request: QueryRequest,
        caller: Caller<'_>,
    ) -> Result<Vec<OutputColumn>> {
        let planning = async {
            let sql = match self.subject(&request.sql).await? {
                Subject::Data { sql, .. } => sql,
                Subject::System(query) => {
                    return Ok(self.plan_system(&request, caller, &query).await?.columns);
                }
            };
            let catalog = request.catalog(self.catalog().await?)?;
            let clock = Clock::new(self.host.wall_clock_micros(), request.zone);
            Ok(match self.sandboxed.plan(&sql, &catalog, clock, request.cache).await? {
                Planned::Query(query) => query.columns,
                Planned::Explain(..) => vec![OutputColumn::of_explain()],
                Planned::Change(Statement::Write(write)) => {
                    write.returning.map_or(Ok(Vec::new()), |it| it.columns())?
                }
                Planned::Change(_) => Vec::new(),
            })
        };
        before(request.deadline(), planning).await
    }

    /// The type of each `$n`, where its place in the query shows one.
    pub async fn parameter_types(&self, request: QueryRequest) -> Result<Vec<Option<DataType>>> {
        let deadline = request.deadline();
        let catalog = request.catalog(before(deadline, self.catalog()).await?)?;
        let now_micros = self.host.wall_clock_micros();
        before(deadline, self.sandboxed.parameter_types(&request.sql, &catalog, now_micros)).await
    }

    /// Fails if the query cannot be parsed.
    pub async fn check_syntax(&self, request: QueryRequest) -> Result<()> {
        let _charge = self.charge_text(&request)?;
        before(request.deadline(), self.sandboxed.check_syntax(&request.sql)).await
    }

    /// Runs a trivial query, so that the first client need not wait for a sandbox to start.
    pub async fn warm_up(self) {
        let catalog = self.ledger.catalog();
        if let Ok(Planned::Query(query)) =
            self.sandboxed.plan("SELECT count(*) ORDER BY 1", &catalog, 0, false).await
        {
            query.finish(Vec::new()).await.ok();
        }
    }

    async fn subject(&self, sql: &str) -> Result<Subject> {
        // Even this look at a long statement is left to a sandbox.
        if sql.len() <= LONG_TEXT_BYTES && Subject::is_plainly_data(sql) {
            return Ok(Subject::Data { sql: sql.into(), facts: Vec::new() });
        }
        self.sandboxed.subject(sql).await
    }

    async fn of_system(
        &self,
        scope: Scope<'_>,
        request: QueryRequest,
        caller: Caller<'_>,
        asked: &SystemQuery,
        deadline: Instant,
    ) -> Result<Answer> {
        let full = || Error::new(Code::Overloaded, "too many queries about the system at once");
        let portion = self.system_permits.ration(request.rationed_token(), SHARE_OF_SYSTEM);
        let mut permit = Some(portion.try_enter(1).ok_or_else(full)?);
        let holder = if let Scope::Open(it) = scope { caller.pid.zip(Some(it)) } else { None };
        let query = self.plan_system(&request, caller, asked).await?;
        let mut rows = query.finish(Vec::new()).await?;
        if !asked.signals.is_empty() {
            let targets = read_targets(rows).await?;
            // Those who wait for a lock must leave places for whoever would look for its holder, and end that.
            permit.take_if(|_| targets.iter().map(batch_bytes).sum::<usize>() <= LONG_TEXT_BYTES);
            let outcomes = self.send_signals(&request, holder, &asked.signals, targets).await?;
            rows = stream::iter(outcomes.map(Ok)).boxed();
        }
        let rows = stream::try_unfold((rows, permit), move |(mut rows, permit)| async move {
            Ok(before(deadline, rows.try_next()).await?.map(|batch| (batch, (rows, permit))))
        });
        let session = request.session.unwrap_or_default();
        Ok(Answer {
            columns: query.columns,
            caveats: query.caveats,
            rows: rows.boxed(),
            is_read: true,
            ..Answer::without_rows(self.ledger.applied(), session, Stats::default())
        })
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_host::{Host, MemoryMachine};
    use tallyfold_ledger::Storage;
    use tallyfold_model::{Member, NodeId, Rights, Roles};
    use tallyfold_net::MemoryNetwork;

    use super::*;
    use crate::{Config, Node};

    #[tokio::test]
    async fn one_token_leaves_space_for_the_long_statements_of_others() {
        let roles = Roles { ledger: true, gateway: true, worker: true };
        let (site, peer) = ("s".into(), "n:1".to_owned());
        let me = Member { id: NodeId(0), site, peer: peer.clone(), roles, retiring: false };
        let host = Host::new(MemoryMachine::new(0));
        let net = MemoryNetwork::new(0).attach(&me, host.clone());
        let node =
            Node::start(Config::new(me, vec![peer], Storage::Plain), host, net).await.unwrap();
        let charge = |token| {
            let long = QueryRequest::new(" ".repeat(1 << 20));
            let request = QueryRequest { token: Some(token), rights: Rights::none(), ..long };
            node.front().unwrap().charge_text(&request).ok()
        };
        let greedy = Vec::from_iter(std::iter::from_fn(|| charge(1)));
        assert!(greedy.len() == 24 && charge(2).is_some());
    }
}
