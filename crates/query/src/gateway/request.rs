//! What a client asks and is told, whatever protocol carries it.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use arrow::array::RecordBatch;
use futures::stream::BoxStream;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tallyfold_host::{Queue, Work};
use tallyfold_ledger::Transaction;
use tallyfold_model::{
    Catalog, Code, Concealed, DATABASE, Error, PartitionId, Reason, Result, Right, Rights,
    SearchPath, Snapshot, Table, TemporarySchema, ZoneMap, time::SessionZone,
};
use tallyfold_sql::{CURRENT_USER, Caveat, Clock, NamesRead, OutputColumn, mentions};
use tokio::time::Instant;

use super::{CachedRows, CommitSent, OwnRows, ReadSet, sources::Sources};
use crate::{Edge, QueryId, StatementLine};

/// Longer than anyone waits, and short enough to add to the clock.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// One SQL statement, and how to run it.
#[derive(Clone, Debug)]
pub struct QueryRequest {
    /// The statement.
    pub sql: String,
    /// From the client's last answer, so that this one does not go backwards.
    pub session: Option<String>,
    /// An earlier snapshot to look back at.
    pub as_of: Option<Snapshot>,
    /// A time, in microseconds since 1970, by which the gateway chooses that snapshot.
    pub as_of_micros: Option<i64>,
    /// The snapshot that its `REPEATABLE READ` transaction reads. Unlike a look back, it is held to
    /// the session.
    pub pinned: Option<Snapshot>,
    /// The columns that its client has been told to expect, if it is a write that is being run again.
    pub described: Option<Arc<[OutputColumn]>>,
    /// What to do about a partition that is out of reach.
    pub on_unreachable: OnUnreachable,
    /// Whether the client itself has asked to wait. A gateway that is cut off sends all others away.
    pub insists_on_waiting: bool,
    /// Whether it is a [part](Self::part) of another statement.
    pub is_part: bool,
    /// Whether it runs for a statement that may still hold one of its token's places, and so must not await another.
    pub has_place: bool,
    /// How long the client will wait, for the last row as for the first.
    pub timeout: Duration,
    /// When that time began to run, for all its queries, its commit and its retries. Without this, each
    /// step has the whole timeout.
    pub started: Option<Instant>,
    /// Whether it may use what earlier queries left behind, and leave something for later ones.
    /// Even so, workers keep their folds from one of its rounds to the next, and a while longer.
    pub cache: bool,
    /// Whether its client asks in a loop, and so should not be made to wait for the ledger's tick.
    pub is_looping: bool,
    /// What its caller may do.
    pub rights: Rights,
    /// Tells its caller's token from others, if it has one.
    pub token: Option<u64>,
    /// The name that its client has logged in with. It counts only on an open cluster.
    pub login: Option<Arc<str>>,
    /// The open transaction that it is part of. Without one, it commits whatever it changes.
    pub transaction: Option<Transaction>,
    /// What `now()` stands for throughout that transaction. Its first statement sets it.
    pub began_micros: Option<Arc<OnceLock<i64>>>,
    /// How much later than that this statement has come.
    pub delay_micros: i64,
    /// Its session's time zone.
    pub zone: SessionZone,
    /// Where its session looks for names, unless that is only `public`.
    pub search_path: Option<Arc<SearchPath>>,
    /// Whether it clears away what that session has left behind.
    pub outlives_session: bool,
    /// What it has begun to read. Even if it then fails, its error may tell of those rows.
    pub reads: Arc<Mutex<ReadSet>>,
    /// Whether its commit may have taken effect.
    pub commit_sent: CommitSent,
    /// Where each query that is run for it notes its costs, as soon as it begins.
    pub runs: Option<Arc<Mutex<Vec<Stats>>>>,
    /// Its line in the node's log, if its caller has the last word on the outcome.
    pub line: Option<StatementLine>,
    /// Whether that transaction must change nothing.
    pub is_read_only: bool,
    /// The rows that this transaction has inserted, once it has changed anything.
    pub own_rows: Option<Arc<dyn OwnRows>>,
}

impl QueryRequest {
    /// When its time is up.
    pub fn deadline(&self) -> Instant {
        self.started.unwrap_or_else(Instant::now) + self.allowed_time().min(LONGEST_TIMEOUT)
    }

    /// A query or a statement that is run as a part of this one, with the same rights, clock and
    /// deadline. What is made of a partial answer could not say what it lacks, so it accepts none.
    pub fn part(&self, sql: impl Into<String>) -> Self {
        let on_unreachable = self.on_unreachable.never_partial();
        Self { sql: sql.into(), on_unreachable, is_part: true, line: None, ..self.clone() }
    }

    /// Its timeout, or its token's if that is shorter.
    fn allowed_time(&self) -> Duration {
        let limit_ms = self.rights.limits().max_time_ms;
        limit_ms.map_or(self.timeout, |ms| self.timeout.min(Duration::from_millis(ms.get())))
    }

    /// The catalog as it sees it: the committed one, with the changes of its own transaction, and
    /// without the tables that its token is not for. A statement must find its names nowhere else.
    pub fn catalog(&self, committed: Arc<Catalog>) -> Result<Arc<Catalog>> {
        let temporary = self.search_path.as_ref().and_then(|it| it.temporary.as_ref());
        if let Some(schema) = temporary.filter(|_| !self.outlives_session) {
            committed.require_live_session(schema)?;
        }
        let catalog = match &self.transaction {
            Some(transaction) => transaction.applied_to(committed)?,
            None => committed,
        };
        // A barrier may read a view that the token cannot see.
        let may_read_user = catalog.plain_views.values().any(|view| view.security.reads_user);
        let mut catalog = self.rights.visible(catalog);
        if self.search_path.is_some() {
            Arc::make_mut(&mut catalog).search_path = self.search_path.clone();
        }
        // Otherwise all users have the same catalog, and so share their plans and results.
        if may_read_user || mentions(&self.sql, CURRENT_USER) {
            Arc::make_mut(&mut catalog).user = Some(self.user());
        }
        Ok(catalog)
    }

    /// What `current_user` stands for.
    fn user(&self) -> Arc<str> {
        let named = self.rights.token_name(self.token.is_some()).or_else(|| self.login.clone());
        named.unwrap_or_else(|| DATABASE.into())
    }

    /// What `now()` stands for, if this is the time.
    pub fn now_micros(&self, clock_micros: i64) -> i64 {
        self.began_micros.as_ref().map_or(clock_micros, |began| *began.get_or_init(|| clock_micros))
    }

    /// The clock by which it is planned, if this is the time.
    pub fn clock(&self, clock_micros: i64) -> Clock {
        Clock::new(self.now_micros(clock_micros), self.zone).delayed(self.delay_micros)
    }

    /// Its caller's token, unless that is an admin's. No other may take all of what clients share.
    pub fn rationed_token(&self) -> Option<u64> {
        self.token.filter(|_| self.rights.require(Right::Admin).is_err())
    }

    /// Those of some places that its caller may take.
    pub(crate) fn half_of(&self, places: &Queue) -> Queue {
        places.ration(self.rationed_token(), places.width().div_ceil(2))
    }

    /// Fails if it is part of a read-only transaction.
    pub fn require_writable(&self) -> Result<()> {
        let message = "cannot execute this statement in a read-only transaction";
        let refusal = || Error::new(Code::Forbidden, message).because(Reason::ReadOnly);
        (!self.is_read_only).then_some(()).ok_or_else(refusal)
    }

    /// The same for a write to a table's rows. As in PostgreSQL, those of a temporary one may always be written.
    pub fn require_rows_writable(&self, table: &str) -> Result<()> {
        TemporarySchema::of(table).map_or_else(|| self.require_writable(), |_| Ok(()))
    }

    /// What it is told once its time is up.
    pub fn too_late(&self) -> Error {
        let allowed = self.allowed_time();
        let whose = if allowed < self.timeout { ", which is the limit of this token" } else { "" };
        Error::new(Code::Timeout, format!("no answer within {} ms{whose}", allowed.as_millis()))
    }

    /// A new client's query, with the default settings and every right.
    pub fn new(sql: impl Into<String>) -> Self {
        Self {
            sql: sql.into(),
            session: None,
            as_of: None,
            as_of_micros: None,
            pinned: None,
            described: None,
            on_unreachable: OnUnreachable::Wait,
            insists_on_waiting: false,
            is_part: false,
            has_place: false,
            timeout: Duration::from_secs(30),
            started: None,
            cache: true,
            is_looping: false,
            rights: Rights::ALL,
            token: None,
            login: None,
            transaction: None,
            began_micros: None,
            delay_micros: 0,
            zone: SessionZone::UTC,
            search_path: None,
            outlives_session: false,
            reads: Arc::default(),
            commit_sent: CommitSent::default(),
            runs: None,
            line: None,
            is_read_only: false,
            own_rows: None,
        }
    }
}

/// What to do when no replica of a partition can be reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OnUnreachable {
    /// Keep trying until the timeout.
    #[default]
    Wait,
    /// Fail.
    Refuse,
    /// Answer without it, and say so.
    Partial,
}

impl OnUnreachable {
    /// The same for a statement that writes. A partial answer says what it lacks, and a count or rows
    /// that were made from one could not.
    pub fn never_partial(self) -> Self {
        if self == Self::Partial { Self::Refuse } else { self }
    }
}

/// The answer to a query. A statement that changes the catalog has no columns.
pub struct Answer {
    /// Each column's name, type and accuracy.
    pub columns: Vec<OutputColumn>,
    /// What must be known of the rows as a whole.
    pub caveats: Vec<Caveat>,
    /// The rows. They are the whole answer only if the stream ends without an error.
    pub rows: BoxStream<'static, Result<RecordBatch>>,
    /// The same rows all at once, if the result cache keeps them. It also keeps their bytes.
    pub cached: Option<CachedRows>,
    /// The answer covers every batch of this snapshot, less `missing`.
    pub snapshot: Snapshot,
    /// Empty in a complete answer.
    pub missing: Vec<Missing>,
    /// The tables that it has read, with the batches that have been given up of them.
    pub tables: Vec<Arc<Table>>,
    /// The names that it has looked up to read them.
    pub names: Arc<NamesRead>,
    /// To be sent with the client's next query.
    pub session: String,
    /// What it cost.
    pub stats: Stats,
    /// How many rows the statement has added, changed or removed, if it is of such a kind.
    pub rows_affected: Option<u64>,
    /// The snapshot at which a `DELETE` has counted its rows. Later batches keep theirs.
    pub counted_through: Option<Snapshot>,
    /// Whether the statement only reads. The columns do not tell, since a query may have none.
    pub is_read: bool,
}

impl Answer {
    /// The answer to a change, before it says what has changed.
    pub fn without_rows(snapshot: Snapshot, session: String, stats: Stats) -> Self {
        let (columns, missing) = Default::default();
        Self {
            columns,
            caveats: Vec::new(),
            rows: Box::pin(futures::stream::empty()),
            cached: None,
            snapshot,
            missing,
            tables: Vec::new(),
            names: Arc::default(),
            session,
            stats,
            rows_affected: None,
            counted_through: None,
            is_read: false,
        }
    }
}

/// The batches of one table in one partition that a partial answer leaves out.
#[derive(Clone, Debug)]
pub struct Missing {
    /// The table.
    pub table: Arc<Table>,
    /// The partition.
    pub partition: PartitionId,
    /// They are those first held by a snapshot above this one.
    pub after: Snapshot,
    /// How many they are.
    pub batches: u64,
    /// How many rows they were saved with.
    pub rows: u64,
    /// Whether some of those may be deleted, superseded or expired. The ledger cannot know how many.
    pub may_have_fewer_rows: bool,
    /// The times and `cluster_by` values that they lie within.
    pub zone_map: Arc<ZoneMap>,
}

/// What a query has cost so far. Final once its rows have ended.
#[derive(Clone, Debug, Default)]
pub struct Stats(Arc<Mutex<Costs>>, QueryId, Work);

#[derive(Debug, Default)]
pub(crate) struct Costs {
    pub edges: Vec<Edge>,
    pub rows_scanned: u64,
    /// The only partitions in which the last fragment has found rows, if it was gathered with no cache.
    pub partitions_with_rows: Option<BTreeSet<PartitionId>>,
    pub open_groups: usize,
    pub slices: usize,
    /// Whether a shuffle has aggregated its groups once more.
    pub is_regrouped: bool,
    pub is_queued: bool,
    pub rows_covered: u64,
    pub row_bytes: u64,
    /// What its result is made of, until that has been read or dropped.
    pub sources: Weak<Sources>,
    /// Under `EXPLAIN ANALYZE`, the lines that describe each plan that has run.
    pub profile: Option<Vec<String>>,
    pub concealed: Option<Arc<Concealed>>,
}

impl Costs {
    pub fn note_round(&mut self, edges: Vec<Edge>, rows_scanned: u64, open_groups: usize) {
        self.edges.extend(edges);
        self.rows_scanned = self.rows_scanned.saturating_add(rows_scanned);
        self.open_groups += open_groups;
    }
}

impl Stats {
    pub(super) fn of(query: QueryId, work: Work) -> Self {
        Self(Arc::default(), query, work)
    }

    /// The query's turn, and the CPU time that it has had on all nodes.
    pub fn work(&self) -> &Work {
        &self.2
    }

    /// What the nodes' logs call the query.
    pub fn query(&self) -> QueryId {
        self.1
    }

    /// The bytes of requests and partials that went from one node to another. Where queries share
    /// a refresh, the one that waited longest pays for all.
    pub fn bytes_moved(&self) -> u64 {
        self.costs().edges.iter().fold(0, |bytes, edge| bytes.saturating_add(edge.bytes))
    }

    /// What its client may read only through a security barrier. Such a client must be told none of the costs,
    /// and nothing of those tables.
    pub fn concealed(&self) -> Option<Arc<Concealed>> {
        self.costs().concealed.clone()
    }

    /// Whether it is waiting for its turn to scan.
    pub fn is_queued(&self) -> bool {
        self.costs().is_queued
    }

    /// The calls that moved them.
    pub fn tree(&self) -> Vec<Edge> {
        self.costs().edges.clone()
    }

    /// The rows that workers read, rather than took from a rollup or from memory.
    pub fn rows_scanned(&self) -> u64 {
        self.costs().rows_scanned
    }

    /// About how many rows lie in the partitions and times that the query spans.
    pub fn rows_covered(&self) -> u64 {
        self.costs().rows_covered
    }

    /// About what the columns that it reads take in those rows, unencoded.
    pub fn row_bytes(&self) -> u64 {
        self.costs().row_bytes
    }

    pub(crate) fn costs(&self) -> MutexGuard<'_, Costs> {
        self.0.lock()
    }
}
