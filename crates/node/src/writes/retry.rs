//! A statement's way from the gateway's answer to its commit, as often as it takes.
//!
//! A write that is all of its transaction reads its rows again if it has lost a race. Each try is shielded from what
//! has ended the last one:
//!
//! | it has lost to | and is | so the next try |
//! | --- | --- | --- |
//! | a rival | quick | runs under the lock that its commit needs |
//! | a rival | slow | is rarely needed, since it is [redone](super::redo) key by key where it can be |
//! | an expiry or an erasure | slow | puts those of its tables on hold |
//!
//! Only a statement that was running at one step of expiry or erasure holds back the next, and only for one try,
//! so those go on too.

use std::{collections::BTreeSet, time::Duration};

use tallyfold_ingest::Provenance;
use tallyfold_ledger::{Lock, WriteSet};
use tallyfold_model::{Code, Error, Reason, Result, Right, Snapshot, Span, TableId, TimeSpan};
use tallyfold_query::{Answer, Change, Order, QueryRequest};
use tallyfold_sql::Verb;
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Writes;
use crate::{Caller, Front, activity::Stop, ask::before};

/// A slower statement would keep batches waiting for too long.
pub(super) const LONGEST_UNDER_LOCK: Duration = Duration::from_millis(500);
/// After a refusal, the next try comes within this time.
const LONGEST_PAUSE: Duration = Duration::from_millis(20);
const RENEW_HOLD_EVERY: Duration = Duration::from_millis(500);

/// What a statement is part of.
pub(crate) enum Scope<'a> {
    /// A transaction that its client will end.
    Open(&'a mut Writes),
    /// Nothing else, so it commits whatever it changes.
    Alone(Tries),
}

/// What the lost tries of a statement mean for its next one.
#[derive(Default)]
pub(crate) struct Tries {
    /// The count of rows that its client has been told, and which a later try must have too.
    told: Option<u64>,
    /// Whether its session's level is above `READ COMMITTED`, so that a try may see only one snapshot.
    is_isolated: bool,
    has_lost: bool,
    to_lock: Vec<WriteSet>,
    to_hold: BTreeSet<TableId>,
    /// The hold is renewed until this is dropped.
    hold: Option<DropGuard>,
}

/// What is kept of one try, in case it loses.
struct Try {
    began: Instant,
    /// It has read no earlier snapshot.
    since: Snapshot,
    tables: BTreeSet<TableId>,
    /// What its commit has to lock, if it was quick enough to run under that lock.
    lockable: Vec<WriteSet>,
}

impl Try {
    fn of(writes: &Writes, began: Instant, since: Snapshot) -> Self {
        let first_reads = writes.reads.values().flat_map(|it| &it.written).map(|(_, at)| *at);
        let is_quick = began.elapsed() < LONGEST_UNDER_LOCK;
        Self {
            began,
            since: first_reads.fold(since, Snapshot::min),
            tables: writes.reads.keys().chain(writes.rows.keys()).copied().collect(),
            lockable: if is_quick { writes.write_sets() } else { Vec::new() },
        }
    }
}

impl Tries {
    fn note_loss(&mut self, lost: Try, front: &Front, request: &QueryRequest) {
        let (ledger, catalog) = (&front.ledger, front.ledger.catalog());
        // Without a key, a row that has been updated is in another bucket, and may have another time.
        let widened = |it: WriteSet| match catalog.tables.get(&it.table) {
            Some(table) if table.is_keyed() => it,
            _ => WriteSet::during(it.table, None),
        };
        self.has_lost = true;
        self.to_lock = lost.lockable.into_iter().map(widened).collect();
        let read = Vec::from_iter(request.reads.lock().tables().map(|(it, _)| it.id));
        let mut overtaken = BTreeSet::new();
        for table in lost.tables.iter().chain(&read).filter_map(|id| catalog.tables.get(id)) {
            let is_overtaken = lost.since < ledger.removals(table.id).erasing()
                || ledger.has_expired(table.id, Span::through(lost.since), TimeSpan::ALL);
            // Who may only read a table must not keep its rows from being erased.
            let has = |right| request.rights.require_on(right, &table.spec.name).is_ok();
            if is_overtaken && (has(Right::Write) || has(Right::Remove)) {
                overtaken.insert(table.id);
            }
        }
        self.hold = None;
        // A hold does not help against rivals, to which a statement may lose until its timeout.
        if overtaken.is_empty() || lost.began.elapsed() < LONGEST_UNDER_LOCK {
            self.to_hold.clear();
        } else {
            self.to_hold.extend(overtaken);
        }
    }

    /// Waits until the next try may begin, and gives its lock.
    async fn prepare(&mut self, front: &Front) -> Result<Option<Lock>> {
        front.pause().await;
        if !self.to_hold.is_empty() {
            let (controller, tables) = (front.controller.clone(), self.to_hold.clone());
            controller.hold_for_write(&tables).await;
            let ended = CancellationToken::new();
            self.hold = Some(ended.clone().drop_guard());
            front.host.spawn(async move {
                while ended.run_until_cancelled(sleep(RENEW_HOLD_EVERY)).await.is_some() {
                    controller.hold_for_write(&tables).await;
                }
            });
        }
        let mut request = front.locker.request();
        while !self.to_lock.is_empty() {
            match request.try_take(self.to_lock.clone()).await? {
                None => front.pause().await,
                lock => return Ok(lock),
            }
        }
        Ok(None)
    }

    fn require_told_count(&self, answer: &Answer) -> Result<()> {
        let message = "another transaction has changed the rows that this one has counted";
        let is_same = self.told.is_none() || self.told == answer.rows_affected;
        is_same.then_some(()).ok_or_else(|| Error::new(Code::SerializationFailure, message))
    }
}

impl Front {
    /// Runs a statement about data, within a transaction or as one of its own.
    pub(crate) async fn run(
        &self,
        scope: Scope<'_>,
        request: &QueryRequest,
        stop: &Stop,
    ) -> Result<Answer> {
        let mut request = QueryRequest {
            started: request.started.or_else(|| Some(Instant::now())),
            began_micros: Some(request.began_micros.clone().unwrap_or_default()),
            ..request.clone()
        };
        let (mut open, mut tries) = match scope {
            Scope::Open(writes) => (Some(writes), Tries::default()),
            Scope::Alone(tries) => (None, tries),
        };
        loop {
            let mut lock = None;
            if tries.has_lost {
                lock = Box::pin(before(request.deadline(), tries.prepare(self))).await?;
                if open.is_none() {
                    // Each try is a transaction of its own, with its own `now()`.
                    request.began_micros = Some(Default::default());
                    (request.reads, request.is_looping) = (Default::default(), true);
                }
            }
            let (mut answer, order) = self.gateway.run(&request).await?;
            let Some(order) = order else {
                return tries.require_told_count(&answer).map(|()| answer);
            };
            request.is_looping |= open.is_none();
            let ground = (open.as_deref_mut(), lock, &tries);
            match Box::pin(self.try_once(order, &mut answer, ground, &request, stop)).await? {
                Some(lost) => tries.note_loss(lost, self, &request),
                None => return Ok(answer),
            }
        }
    }

    /// Commits a transaction of one statement that may read the newest rows, and runs that again for as long as it
    /// loses. Gives its new answer, if it has one. Only a try with the count that the client was `told` may commit.
    /// Above `READ COMMITTED` it `is_isolated`, and must have read no table so far.
    pub async fn commit_or_repeat(
        &self,
        mut writes: Writes,
        request: QueryRequest,
        told: Option<u64>,
        is_isolated: bool,
        caller: Caller<'_>,
    ) -> Result<Option<Answer>> {
        let began = request.started.unwrap_or_else(Instant::now);
        let first = Try::of(&writes, began, self.ledger.applied());
        writes.lone.take_if(|_| is_isolated);
        match self.commit_lone(writes, &request, told).await {
            Err(Error { code: Code::SerializationFailure, .. }) => {
                let mut tries = Tries { told, is_isolated, ..Tries::default() };
                tries.note_loss(first, self, &request);
                Ok(Some(self.answer(Scope::Alone(tries), request, caller).await?.0))
            }
            outcome => outcome,
        }
    }

    /// Carries out an order, and commits it unless its transaction is open. Gives the try if another should follow.
    async fn try_once(
        &self,
        order: Order,
        answer: &mut Answer,
        (open, lock, tries): (Option<&mut Writes>, Option<Lock>, &Tries),
        request: &QueryRequest,
        stop: &Stop,
    ) -> Result<Option<Try>> {
        let (began, since, deadline) = (Instant::now(), answer.snapshot, request.deadline());
        let (may_lose, target) = match &order.change {
            Change::Write(table, it) => (
                table.is_keyed() || it.verb != Verb::Insert || it.returning.is_some(),
                Some(table.id),
            ),
            // If a rival changes the catalog under several statements, they begin again.
            other => (matches!(other, Change::Several(_)), None),
        };
        let (is_alone, mut own) = (open.is_none(), Writes::default());
        let writes = open.unwrap_or(&mut own);
        let earlier = writes.clone();
        let mut outcome = tokio::select! {
            biased;
            outcome = self.carry_out(order, answer, writes, request, deadline) => outcome,
            () = stop.overtaken(), if request.pinned.is_none() => {
                Err(Provenance::overtaken_by_erasure().because(Reason::OvertakenWrite))
            }
        };
        let (mut this, mut may_repeat) = (Try::of(writes, began, since), true);
        this.tables.extend(target);
        if !is_alone {
            // Its client may think for long before it commits.
            this.lockable.clear();
        } else if outcome.is_ok() {
            tries.require_told_count(answer)?;
            if !writes.is_empty() {
                let mut writes = std::mem::take(writes);
                if tries.is_isolated {
                    may_repeat = !writes.isolate(request, answer.snapshot)?;
                }
                outcome =
                    self.commit_redoing(lock, writes, request, tries.told, answer).await.map(drop);
            }
        }
        match outcome {
            Err(ref error @ Error { code: Code::SerializationFailure, .. })
                if (may_lose && earlier.is_empty() || is_outdated(error))
                    && may_repeat
                    && request.pinned.is_none()
                    && Instant::now() < deadline =>
            {
                *writes = earlier;
                Ok(Some(this))
            }
            outcome => outcome.map(|()| None),
        }
    }

    /// Waits for a random time, so that rivals do not meet again.
    pub(crate) async fn pause(&self) {
        sleep(Duration::from_micros(self.host.random() % LONGEST_PAUSE.as_micros() as u64)).await;
    }
}

impl Writes {
    /// Bars a redo, and lets a try commit only if the tables that it has read are unchanged. Says if there are any.
    /// Then it is the last try, since those may never be quiet.
    fn isolate(&mut self, request: &QueryRequest, snapshot: Snapshot) -> Result<bool> {
        self.lone = None;
        let reads = request.reads.lock();
        if reads.tables().next().is_none() {
            return Ok(false);
        }
        reads.tables().try_for_each(|(table, since)| self.require_unchanged(table, since))?;
        self.require_same_names(reads.names(), snapshot).map(|()| true)
    }
}

/// Whether a statement has failed only because the catalog or its rows changed while it was read.
fn is_outdated(error: &Error) -> bool {
    error.is(Reason::Redefined) || error.is(Reason::OvertakenWrite)
}
