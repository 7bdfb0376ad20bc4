//! Results that no wave can bring up to date: those of rounds, and of the edges of a window.
//!
//! A dashboard asks for them again and again all the same. So the last result is kept, and serves
//! at any snapshot that has the same batches within the question's region. And those who find it
//! out of date take turns, so that one asking serves all who waited for it. That matters most to
//! rounds: a worker has one memo for them, and whoever comes while that is in use scans everything.

use std::{sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_model::{Result, Snapshot, Table, TableId};
use tokio::{sync::OwnedMutexGuard, time::timeout};

use super::{OnUnreachable, Stats, rounds::Rent, run::Run, validity::Footprint};
use crate::{plan::Plan, recent::Recent};

/// A turn that takes this long may be waiting for a call that was lost, so those behind it form a
/// new queue. That one is given twice as long, in case the workers are only slow.
const LONG_TURN: Duration = Duration::from_secs(2);
const LONGEST_TURN: Duration = Duration::from_secs(600);
const MOST_REPEATS: usize = 512;

type Key = (TableId, Bytes);
type Queue = Arc<tokio::sync::Mutex<()>>;

pub struct Repeats {
    kept: Recent<Key, Arc<Mutex<Repeat>>>,
    least_bytes: usize,
    /// So that those who bring a new question at the same instant get one queue.
    looking: Mutex<()>,
}

#[derive(Clone)]
struct Repeat {
    last: Option<Last>,
    queue: Queue,
    patience: Duration,
    rent: Rent,
}

#[derive(Clone)]
struct Last {
    /// With the floor that it had then.
    table: Arc<Table>,
    snapshot: Snapshot,
    rows: Vec<RecordBatch>,
}

pub enum Shortcut {
    /// The rows at the run's snapshot.
    Known(Vec<RecordBatch>),
    /// The workers must be asked, and their answer given to [`Run::end_turn`].
    Ask(Turn),
}

/// Others who ask the same may wait until this is dropped.
#[derive(Default)]
pub struct Turn {
    repeat: Option<Arc<Mutex<Repeat>>>,
    _place: Option<OwnedMutexGuard<()>>,
}

impl Turn {
    /// Runs `on` with the account of the question, if one is kept.
    pub fn rent<T: Default>(&self, on: impl FnOnce(&mut Rent) -> T) -> T {
        self.repeat.as_ref().map(|repeat| on(&mut repeat.lock().rent)).unwrap_or_default()
    }
}

impl Repeats {
    pub fn new(budget_bytes: usize) -> Self {
        let (kept, least_bytes) = (Recent::new(budget_bytes), budget_bytes / MOST_REPEATS);
        Self { kept, least_bytes, looking: Mutex::default() }
    }

    fn of(&self, plan: &Plan, stats: &Stats) -> Arc<Mutex<Repeat>> {
        let _looking = self.looking.lock();
        self.kept.get(&(plan.table.id, plan.encoded.clone())).unwrap_or_else(|| {
            let (queue, rent) = Default::default();
            let repeat = Repeat { last: None, queue, patience: LONG_TURN, rent };
            let repeat = Arc::new(Mutex::new(repeat));
            stats.pace().note_new();
            self.kept.forget_idle();
            self.put(plan, &repeat, 0);
            repeat
        })
    }

    fn put(&self, plan: &Plan, repeat: &Arc<Mutex<Repeat>>, rows_bytes: usize) {
        let bytes = self.least_bytes.max(plan.encoded.len() + rows_bytes);
        self.kept.put((plan.table.id, plan.encoded.clone()), repeat.clone(), bytes);
    }
}

impl Run<'_> {
    /// Whether it may wait for what others ask. One that may not wait for a partition might be kept
    /// waiting by one that does.
    pub fn may_share(&self) -> bool {
        self.may_cache && self.on_unreachable == OnUnreachable::Wait
    }

    /// Moves the run on to a later snapshot if that helps, and `may_move_to` allows it.
    pub async fn take_turn(
        &mut self,
        plan: &Plan,
        may_move_to: impl Fn(Snapshot) -> Result<bool>,
    ) -> Result<Shortcut> {
        if !self.may_share() {
            return Ok(Shortcut::Ask(Turn::default()));
        }
        let (gateway, mut place) = (self.gateway, None);
        let repeat = gateway.repeats.of(plan, &self.stats);
        loop {
            let Repeat { last, queue, patience, .. } = repeat.lock().clone();
            let has_been_answered = last.is_some();
            if let Some(mut last) = last.filter(|last| last.table == plan.table) {
                if self.snapshot < last.snapshot && may_move_to(last.snapshot)? {
                    self.snapshot = last.snapshot;
                }
                if gateway.is_unchanged(
                    &Footprint::of(&plan.table, &plan.fragment),
                    last.snapshot,
                    self.snapshot,
                )? {
                    last.snapshot = self.snapshot;
                    repeat.lock().note(last.clone());
                    return Ok(Shortcut::Known(last.rows));
                }
            }
            // An asking at the newest snapshot serves all who wait. One at an older snapshot is
            // worth waiting for only until batches are seen to change the result.
            let newest = gateway.ledger.applied().max(self.snapshot);
            if may_move_to(newest)? {
                self.snapshot = if place.is_some() { newest } else { self.snapshot };
            } else if has_been_answered {
                return Ok(Shortcut::Ask(Turn { repeat: Some(repeat), _place: None }));
            }
            if place.is_some() {
                return Ok(Shortcut::Ask(Turn { repeat: Some(repeat), _place: place }));
            }
            place = timeout(patience, queue.clone().lock_owned()).await.ok();
            let mut repeat = repeat.lock();
            if place.is_none() && Arc::ptr_eq(&queue, &repeat.queue) {
                (repeat.queue, repeat.patience) =
                    (Queue::default(), LONGEST_TURN.min(2 * patience));
            }
        }
    }

    /// Keeps the plan's rows at the run's snapshot for those who come later.
    pub fn end_turn(&self, turn: Turn, plan: &Plan, rows: &[RecordBatch]) {
        let Some(repeat) = &turn.repeat else { return };
        {
            let (table, mut repeat) = (plan.table.clone(), repeat.lock());
            repeat.note(Last { table, snapshot: self.snapshot, rows: rows.to_vec() });
            repeat.patience = LONG_TURN.max(repeat.patience / 2);
        }
        let rows_bytes = rows.iter().map(RecordBatch::get_array_memory_size).sum();
        self.gateway.repeats.put(plan, repeat, rows_bytes);
    }
}

impl Repeat {
    fn note(&mut self, last: Last) {
        if self.last.as_ref().is_none_or(|had| had.snapshot <= last.snapshot) {
            self.last = Some(last);
        }
    }
}
