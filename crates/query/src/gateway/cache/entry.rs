//! One entry of the cache, as the queries that read it see it.

use std::{collections::VecDeque, sync::Arc};

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use tallyfold_host::Work;
use tallyfold_model::{PartitionId, Result, Snapshot, TimeSpan};
use tokio::{
    sync::{oneshot, watch},
    time::{Instant, timeout_at},
};

use super::{Definition, Sheet, refresh::Refresher};
use crate::{
    gateway::{
        Shared, Stats,
        execute::{Attempt, Stop},
        rounds::History,
        validity::{Footprint, ReadPoint},
    },
    tuning::cache::{EXTENSIONS_REMEMBERED, IDLE_IF_READ_ONCE, LONGEST_WAIT_AHEAD, POPULAR_FOR},
};

/// What the planner knows of an entry.
#[derive(Clone)]
pub struct CachedPartial {
    pub definition: Arc<Definition>,
    /// Its groups at some earlier snapshot, once it has been filled.
    pub sheet: Option<Arc<Sheet>>,
    /// How many rows the whole table had then.
    pub table_rows: u64,
    /// Whether it keeps mergeable states, so that a refresh asks only for new batches.
    pub takes_deltas: bool,
    /// Whether the fragments that it was made for are being asked again and again.
    pub is_popular: bool,
    /// Whether a refresh is under way.
    pub is_refreshing: bool,
    /// Whether its last refresh met an error in the rows, or too many groups.
    pub has_failed: bool,
    /// The partitions that did not answer its last refresh.
    pub lacking: Vec<PartitionId>,
    /// What its rounds have learned, if it has run any.
    pub history: Option<Arc<History>>,
    /// The last few extensions of its window.
    pub extensions: Arc<VecDeque<Vec<TimeSpan>>>,
}

impl CachedPartial {
    pub fn empty(definition: Arc<Definition>) -> Self {
        Self {
            definition,
            sheet: None,
            table_rows: 0,
            takes_deltas: false,
            is_popular: false,
            is_refreshing: false,
            has_failed: false,
            lacking: Vec::new(),
            history: None,
            extensions: Arc::default(),
        }
    }

    pub fn times_extended(&self, extension: &[TimeSpan]) -> usize {
        self.extensions.iter().filter(|it| *it == extension).count()
    }
}

/// How an entry that is out of date is to be refreshed.
#[derive(Clone)]
pub enum Method {
    Deltas,
    /// The same, but never through another gateway.
    OwnDeltas,
    /// The history is used if the entry has none of its own.
    Rounds(Option<Arc<History>>),
}

/// One query's read of an entry.
pub struct Request {
    pub point: ReadPoint,
    pub method: Method,
    /// Times outside the entry's window whose rows are to be added for this query alone.
    pub extension: Vec<TimeSpan>,
    /// Whether the query would have made the entry itself.
    pub is_own: bool,
    /// A refresh is charged to the query that has waited longest.
    pub stats: Stats,
}

impl Request {
    /// A read that no query of this gateway makes.
    pub(super) fn unasked(
        gateway: &Shared,
        (snapshot, may_advance): (Snapshot, bool),
        method: Method,
    ) -> Self {
        Self {
            point: ReadPoint {
                snapshot,
                may_advance,
                earliest: snapshot,
                last_ddl: gateway.ledger.catalog().last_ddl,
                assumed_unchanged: Vec::new(),
            },
            method,
            extension: Vec::new(),
            is_own: true,
            stats: Stats::of(Default::default(), Work::current().unwrap_or_default()),
        }
    }
}

pub struct Served {
    /// The request's snapshot, or a later one that it allows.
    pub snapshot: Snapshot,
    /// The entry's own groups.
    pub sheet: Arc<Sheet>,
    /// The same with the request's extension.
    pub rows: Vec<RecordBatch>,
}

pub struct Entry {
    pub(super) number: u32,
    pub(super) definition: Arc<Definition>,
    pub(super) state: Mutex<State>,
    /// Each query that waits holds a receiver, so that a refresh can tell when none is left.
    pub(super) interest: watch::Sender<()>,
}

pub(super) struct State {
    pub partial: CachedPartial,
    /// The sheet is known to be right from the first of these snapshots through the second.
    pub valid: (Snapshot, Snapshot),
    pub queue: Vec<Waiter>,
    /// `None` while it runs in its task.
    pub refresher: Option<Box<Refresher>>,
    /// Whether the next read has it [refreshed ahead](Entry::refresh_ahead).
    pub may_refresh_ahead: bool,
    pub heap_bytes: usize,
    pub usage: Usage,
}

pub(super) struct Waiter {
    pub request: Request,
    pub reply: oneshot::Sender<Attempt<Served>>,
}

#[derive(Clone, Copy)]
pub(super) struct Usage {
    pub made: Instant,
    pub reads: u64,
    pub last_read: Instant,
    last_own_read: Instant,
}

impl Usage {
    pub fn is_in_use(&self, now: Instant) -> bool {
        self.reads > 1 && now - self.last_read < IDLE_IF_READ_ONCE
    }
}

impl Entry {
    pub(super) fn new(number: u32, definition: Arc<Definition>) -> Self {
        let now = Instant::now();
        let state = State {
            partial: CachedPartial::empty(definition.clone()),
            valid: Default::default(),
            queue: Vec::new(),
            refresher: Some(Box::default()),
            may_refresh_ahead: false,
            heap_bytes: 0,
            usage: Usage { made: now, reads: 0, last_read: now, last_own_read: now },
        };
        let interest = watch::Sender::default();
        Self { number, definition, state: state.into(), interest }
    }

    pub(super) fn describe(&self, now: Instant) -> CachedPartial {
        let State { partial, usage, refresher, .. } = &*self.state.lock();
        let is_popular = usage.reads > 1 && now - usage.last_own_read < POPULAR_FOR;
        CachedPartial { is_popular, is_refreshing: refresher.is_none(), ..partial.clone() }
    }

    pub fn is_refreshing(&self) -> bool {
        self.state.lock().refresher.is_none()
    }

    pub(super) fn usage(&self) -> Usage {
        self.state.lock().usage
    }

    pub(super) fn heap_bytes(&self) -> usize {
        self.state.lock().heap_bytes
    }

    /// The entry's groups, after one refresh at most. That refresh begins after this call, so a
    /// partition that it reports as unreachable was so while the query waited.
    pub async fn read(
        self: &Arc<Self>,
        gateway: &Arc<Shared>,
        request: Request,
    ) -> Attempt<Served> {
        self.note_read(&request);
        let is_plain = request.extension.is_empty() && !matches!(request.method, Method::Rounds(_));
        let method = is_plain.then(|| request.method.clone());
        let served = self.serve(gateway, request).await?;
        if let Some(method) = method
            && std::mem::take(&mut self.state.lock().may_refresh_ahead)
        {
            let last = (served.snapshot, served.sheet.clone());
            gateway.tree.host.spawn(self.clone().refresh_ahead(gateway.clone(), method, last));
        }
        Ok(served)
    }

    /// Refreshes the entry as soon as the ledger has changed its rows. The queries of the next tick will need just
    /// that, so their refresh overlaps their wait for the beat and for consensus.
    async fn refresh_ahead(
        self: Arc<Self>,
        gateway: Arc<Shared>,
        method: Method,
        (mut valid, sheet): (Snapshot, Arc<Sheet>),
    ) {
        let (ledger, deadline) = (&gateway.ledger, Instant::now() + LONGEST_WAIT_AHEAD);
        while timeout_at(deadline, ledger.reached(Snapshot(valid.0 + 1))).await.is_ok() {
            ledger.news_sent().await;
            let request = Request::unasked(&gateway, (ledger.applied(), true), method.clone());
            match self.serve(&gateway, request).await {
                Ok(served) if Arc::ptr_eq(&served.sheet, &sheet) => valid = served.snapshot,
                // The next query meets whatever has failed.
                _ => return,
            }
        }
    }

    async fn serve(self: &Arc<Self>, gateway: &Arc<Shared>, request: Request) -> Attempt<Served> {
        if let Some(served) = self.serve_as_is(gateway, &request)? {
            return Ok(served);
        }
        let _interest = self.interest.subscribe();
        let (reply, served) = oneshot::channel();
        let idle_refresher = {
            let mut state = self.state.lock();
            // A long refresh outlasts the timeouts of many that have come since.
            if state.queue.len() == state.queue.capacity() {
                state.queue.retain(|waiter| !waiter.reply.is_closed());
            }
            state.queue.push(Waiter { request, reply });
            state.refresher.take()
        };
        if let Some(refresher) = idle_refresher {
            gateway.tree.host.spawn(refresher.run(self.clone(), gateway.clone()));
        }
        // A refresh that panics leaves its waiters without a word.
        served.await.unwrap_or(Err(Stop::GaveUp))
    }

    fn note_read(&self, request: &Request) {
        let State { partial, usage, .. } = &mut *self.state.lock();
        usage.reads += 1;
        usage.last_read = Instant::now();
        if request.is_own {
            usage.last_own_read = usage.last_read;
        }
        partial.takes_deltas |= !matches!(request.method, Method::Rounds(_));
        if !request.extension.is_empty() {
            let extensions = Arc::make_mut(&mut partial.extensions);
            extensions.push_front(request.extension.clone());
            extensions.truncate(EXTENSIONS_REMEMBERED);
        }
    }

    /// Serves a request without asking any worker, if that is possible.
    pub(super) fn serve_as_is(
        &self,
        gateway: &Shared,
        request: &Request,
    ) -> Result<Option<Served>> {
        let (sheet, (first, last)) = {
            let state = self.state.lock();
            (state.partial.sheet.clone(), state.valid)
        };
        let Some(sheet) = sheet.filter(|_| request.extension.is_empty()) else { return Ok(None) };
        let nearest = request.point.snapshot.clamp(first, last);
        let Some(snapshot) = self.serves_as(gateway, request, nearest)? else { return Ok(None) };
        let mut state = self.state.lock();
        if state.valid.0 == first {
            state.valid.1 = state.valid.1.max(snapshot);
        }
        Ok(Some(Served { snapshot, rows: vec![sheet.rows.clone()], sheet }))
    }

    /// The snapshot that a request's answer would name, if it were computed at `computed`.
    pub(super) fn serves_as(
        &self,
        gateway: &Shared,
        request: &Request,
        computed: Snapshot,
    ) -> Result<Option<Snapshot>> {
        let plan = &self.definition.plan;
        let mut region = plan.region.clone();
        let extend = |times| request.extension.iter().copied().fold(times, TimeSpan::hull);
        region.times = region.times.map(extend);
        let footprint = Footprint { table: plan.table.clone(), region };
        request.point.served_by(gateway, &footprint, computed)
    }
}
