//! How many statements a gateway runs at once, and which of them can keep which others out.
//!
//! Lookups have places of their own, so a flood of them refuses no dashboard, nor the other way round. A statement
//! that can only wait, for a leader, a partition or another's slow refresh, leaves its place and joins the waiting
//! ones of its kind. So an outage refuses nothing that could be answered.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyfold_host::{Place, Queue};
use tallyfold_model::{Code, Error, PartitionId, Result};
use tokio::time::{Instant, timeout_at};

use super::QueryRequest;
use crate::tuning::gateway::{AWAY_FOR, LONGEST_QUEUEING, RETRY, WAITING_FOR_EACH_RUNNING};

/// One gateway's places.
pub struct Places {
    lookups: Kind,
    others: Kind,
    /// When a statement last found each partition out of reach.
    away: Mutex<BTreeMap<PartitionId, Instant>>,
    /// When a waiting scan last had the turn to try each of those again.
    tried: Mutex<BTreeMap<PartitionId, Instant>>,
}

struct Kind {
    running: Queue,
    waiting: Queue,
}

/// What one statement holds. One that the result cache answers holds nothing.
#[derive(Clone)]
pub struct StatementPlace<'a> {
    places: &'a Places,
    request: &'a QueryRequest,
    is_lookup: bool,
    held: Arc<Mutex<Option<Place>>>,
}

impl Places {
    pub fn new(most_running: usize) -> Self {
        let [lookups, others] = [(); 2].map(|()| Kind {
            running: Queue::new(most_running),
            waiting: Queue::new(WAITING_FOR_EACH_RUNNING * most_running),
        });
        Self { lookups, others, away: Mutex::default(), tried: Mutex::default() }
    }

    /// A statement's handle, with nothing held yet.
    pub fn of<'a>(&'a self, request: &'a QueryRequest, is_lookup: bool) -> StatementPlace<'a> {
        StatementPlace { places: self, request, is_lookup, held: Arc::default() }
    }

    pub fn note_away(&self, partitions: impl IntoIterator<Item = PartitionId>) {
        let now = Instant::now();
        self.away.lock().extend(partitions.into_iter().map(|partition| (partition, now)));
    }

    /// Whether any of some partitions has just been out of reach. They are listed only during an outage.
    pub fn is_any_away<P: Iterator<Item = PartitionId>>(&self, list: impl FnOnce() -> P) -> bool {
        let mut away = self.away.lock();
        away.retain(|_, noted| noted.elapsed() < AWAY_FOR);
        !away.is_empty() && list().any(|partition| away.contains_key(&partition))
    }

    /// Whether a waiting scan of some partitions may try again. If any of them is away, one scan at a time finds
    /// out for all whether it is back.
    pub fn gives_turn_to_retry(&self, partitions: impl Iterator<Item = PartitionId>) -> bool {
        let (away, mut tried) = (self.away.lock(), self.tried.lock());
        tried.retain(|_, at| at.elapsed() < RETRY);
        let is_away = |it: &PartitionId| away.get(it).is_some_and(|at| at.elapsed() < AWAY_FOR);
        let lacking = Vec::from_iter(partitions.filter(is_away));
        let has_turn = lacking.is_empty() || lacking.iter().any(|it| !tried.contains_key(it));
        tried.extend(lacking.into_iter().filter(|_| has_turn).map(|it| (it, Instant::now())));
        has_turn
    }
}

impl StatementPlace<'_> {
    fn kind(&self) -> &Kind {
        if self.is_lookup { &self.places.lookups } else { &self.places.others }
    }

    pub fn is_held(&self) -> bool {
        self.held.lock().is_some()
    }

    pub fn is_among(&self, queue: &Queue) -> bool {
        self.held.lock().as_ref().is_some_and(|place| queue.has(place))
    }

    /// Says what the statement has turned out to be, which counts from its next place on.
    pub fn set_kind(&mut self, is_lookup: bool) {
        self.is_lookup = is_lookup;
    }

    /// Gives up what it holds, or hands that on.
    pub fn leave(&self) -> Option<Place> {
        self.held.lock().take()
    }

    /// Takes a place among the running ones of its kind, unless it has one or is among those that scan.
    pub async fn run(&self, deadline: Instant) -> Result<()> {
        let Places { lookups, others, .. } = self.places;
        let other_kind = if self.is_lookup { others } else { lookups };
        if self.is_held() && !self.is_among(&other_kind.running) {
            return Ok(());
        }
        self.move_to(&self.kind().running, deadline).await.ok_or_else(too_many_running)
    }

    /// The same, if one is free now.
    pub fn run_at_once(&self) -> Result<()> {
        self.try_move_to(&self.kind().running).ok_or_else(too_many_running)
    }

    /// Leaves its place, and queues briefly for one of some others.
    pub async fn move_to(&self, queue: &Queue, deadline: Instant) -> Option<()> {
        self.leave();
        let until = deadline.min(Instant::now() + LONGEST_QUEUEING);
        let place = timeout_at(until, self.request.half_of(queue).enter()).await.ok()?;
        *self.held.lock() = Some(place);
        Some(())
    }

    /// Joins the waiting ones, and says how long to pause before it tries again. The more they are, the
    /// longer that is, so that their tries take no more of the gateway than the running ones' would.
    pub fn wait(&self) -> Result<Duration> {
        let Kind { running, waiting } = self.kind();
        if !self.is_among(waiting) {
            let message =
                "too many queries at this gateway wait for nodes that are slow or out of reach";
            self.try_move_to(waiting).ok_or_else(|| Error::new(Code::Overloaded, message))?;
        }
        Ok(RETRY * waiting.taken().div_ceil(running.width()) as u32)
    }

    fn try_move_to(&self, queue: &Queue) -> Option<()> {
        *self.held.lock() = Some(self.request.half_of(queue).try_enter(1)?);
        Some(())
    }
}

fn too_many_running() -> Error {
    Error::new(Code::Overloaded, "this gateway is running too many queries")
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_scan_at_a_time_tries_a_partition_that_is_away() {
        let places = Places::new(1);
        let may_retry =
            |it: &[u32]| places.gives_turn_to_retry(it.iter().copied().map(PartitionId));
        places.note_away([1, 2].map(PartitionId));
        assert_eq!(
            [&[0, 1][..], &[1], &[0], &[1, 2], &[2]].map(may_retry),
            [true, false, true, true, false]
        );
        sleep(RETRY).await;
        assert_eq!([&[1][..]; 2].map(may_retry), [true, false]);
        sleep(AWAY_FOR).await;
        assert_eq!([&[1][..]; 2].map(may_retry), [true, true]);
    }
}
