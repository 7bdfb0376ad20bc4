//! Keeps corrections from coming faster than they are resolved, which would shut readers out.
//!
//! A keyed shard takes only so many rows beyond those that it has resolved, and fewer once its resolver
//! lags. Further rows get a rate far below the resolver's, so the backlog shrinks whatever the load. That
//! rate is not zero, so that a resolver which is stuck, or is rebuilding its list, does not stop every write.
//!
//! Each size of batch has its own account, so that bulk corrections do not shut out live readings. Within an
//! account, batches go in the order in which they first came, however often they are refused meanwhile. A batch
//! needs several replicas to take it at once, so one whose turn has come keeps it until it is committed.
//!
//! A retraction costs the resolver about as much as a correction of its batch's rows, so it is counted as one.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_codec::BatchRows;
use tallyfold_model::{Code, Digest, Entry, Error, Result, Shard, Version};
use tallyfold_net::{Method, Purpose, Request};
use tokio::time::{Instant, sleep_until};

use super::Replica;

const TOLERATED_LAG: Duration = Duration::from_secs(2);
/// The unresolved rows of one account while the lag is tolerated. Rows can come far faster than corrections
/// are resolved, so the lag alone would show a flood too late.
const MOST_UNRESOLVED_ROWS: u64 = 2_000_000;
/// For each account: the most rows of one of its batches, and its unresolved rows beyond the tolerated lag.
const ACCOUNTS: [(u32, u64); 4] =
    [(256, 50_000), (8192, 250_000), (65_536, 250_000), (u32::MAX, 250_000)];
const TIME_PER_ROW: Duration = Duration::from_micros(200);
/// About how long a copy waits for its commit, before which the lag does not show it.
const COMMIT_DELAY: Duration = Duration::from_millis(250);
/// A copy never waits for as long as its sender does.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
const RESOLVER_POLL: Duration = Duration::from_millis(20);
/// Room is held for a refused batch for so long after each try, and its place is remembered for so long.
const ROOM_IS_HELD: Duration = Duration::from_secs(5);
const PLACE_IS_KEPT: Duration = Duration::from_secs(120);
/// Further batches have no place of their own, and come after all that do.
const LONGEST_QUEUE: usize = 128;

/// Waits until a shard may have a batch retracted. The reply is whether that has come in time.
#[derive(Serialize, Deserialize)]
pub struct AdmitRetraction {
    pub shard: Shard,
    pub digest: Digest,
    pub rows: u32,
}

impl AdmitRetraction {
    pub const TIMEOUT: Duration = LONGEST_WAIT.saturating_mul(2);
}

impl Request for AdmitRetraction {
    type Reply = bool;
    const METHOD: Method = Method { id: 74, purpose: Purpose::Copy, cancellable: true };
    const SINCE: Version = Version::V13;
}

#[derive(Default)]
pub struct Backpressure(Mutex<BTreeMap<Shard, [Account; ACCOUNTS.len()]>>);

#[derive(Default)]
struct Account {
    /// When the rows were admitted that may be unresolved, oldest first, and their sum.
    admitted: VecDeque<(Instant, u64)>,
    rows: u64,
    /// When the rows that were admitted beyond the limit will have had their time.
    busy_until: Option<Instant>,
    /// The batches that have had to wait and are not committed yet, in the order in which they first came.
    queue: Vec<Ticket>,
}

/// Each try of a batch is a new attempt, so a batch is known by its digest.
struct Ticket {
    digest: Digest,
    rows: u64,
    tried: Instant,
    /// When it was last admitted.
    admitted: Option<Instant>,
}

impl Account {
    /// The place of a batch in the queue, which it joins if there is room.
    fn enqueue(&mut self, digest: Digest, rows: u64, now: Instant) -> usize {
        let kept = if self.queue.len() < LONGEST_QUEUE { PLACE_IS_KEPT } else { ROOM_IS_HELD };
        self.queue.retain(|ticket| now - ticket.tried < kept);
        let place = self.queue.iter().take_while(|ticket| ticket.digest != digest).count();
        match self.queue.get_mut(place) {
            Some(ticket) => ticket.tried = now,
            None if place < LONGEST_QUEUE => {
                self.queue.push(Ticket { digest, rows, tried: now, admitted: None });
            }
            None => {}
        }
        place
    }

    /// Whether a batch that cannot simply pass has its turn.
    fn gives_turn(&mut self, digest: Digest, rows: u32, limit: u64, is_lagging: bool) -> bool {
        let now = Instant::now();
        let place = self.enqueue(digest, rows.into(), now);
        let is_waiting = |it: &&Ticket| it.admitted.is_none() && now - it.tried < ROOM_IS_HELD;
        let rows_ahead: u64 = self.queue[..place].iter().filter(is_waiting).map(|it| it.rows).sum();
        let ticket = self.queue.get_mut(place);
        // A refusal elsewhere takes a while, so whatever comes sooner is another batch with the same rows.
        let admitted = ticket.as_ref().and_then(|ticket| ticket.admitted);
        let keeps_turn = admitted.is_some_and(|at| now - at >= COMMIT_DELAY);
        // Those ahead may never come back, so they hold only half of the room.
        if !keeps_turn && self.rows + rows_ahead.min(limit / 2) >= limit {
            if !is_lagging || rows_ahead > 0 || self.busy_until > Some(now) {
                return false;
            }
            self.busy_until = Some(now + TIME_PER_ROW * rows);
        }
        ticket.into_iter().for_each(|ticket| ticket.admitted = Some(now));
        true
    }
}

impl Backpressure {
    /// Whether a shard whose resolver has this lag takes a batch now. If so, the batch is counted.
    fn admit(&self, shard: Shard, digest: Digest, rows: u32, lag: Duration) -> bool {
        let nth = ACCOUNTS.partition_point(|&(most_rows, _)| most_rows < rows);
        self.admit_to(nth, (shard, digest, rows), lag)
    }

    /// The same for a retraction. However small, it is counted with the largest batches, and so holds up no live ones.
    fn admit_retraction(&self, shard: Shard, digest: Digest, rows: u32, lag: Duration) -> bool {
        let is_admitted = self.admit_to(ACCOUNTS.len() - 1, (shard, digest, rows), lag);
        if is_admitted {
            self.end_turns(shard, |own| own == digest);
        }
        is_admitted
    }

    fn admit_to(
        &self,
        nth: usize,
        (shard, digest, rows): (Shard, Digest, u32),
        lag: Duration,
    ) -> bool {
        let (now, mut shards) = (Instant::now(), self.0.lock());
        let account = &mut shards.entry(shard).or_default()[nth];
        let is_resolved = |(at, _): &mut (Instant, u64)| now - *at > lag + COMMIT_DELAY;
        while let Some((_, resolved)) = account.admitted.pop_front_if(is_resolved) {
            account.rows -= resolved;
        }
        let is_lagging = lag > TOLERATED_LAG;
        let limit = if is_lagging { ACCOUNTS[nth].1 } else { MOST_UNRESOLVED_ROWS };
        let passes = account.rows < limit && account.queue.is_empty();
        if !passes && !account.gives_turn(digest, rows, limit, is_lagging) {
            return false;
        }
        account.rows += u64::from(rows);
        match account.admitted.back_mut() {
            Some((at, together)) if now - *at < RESOLVER_POLL => *together += u64::from(rows),
            _ => account.admitted.push_back((now, rows.into())),
        }
        true
    }

    /// Ends the turns of some batches.
    pub fn note_committed(&self, shard: Shard, batches: &[Entry]) {
        self.end_turns(shard, |digest| batches.iter().any(|it| it.digest == digest));
    }

    fn end_turns(&self, shard: Shard, is_ended: impl Fn(Digest) -> bool) {
        for account in self.0.lock().get_mut(&shard).into_iter().flatten() {
            account.queue.retain(|ticket| !is_ended(ticket.digest));
        }
    }

    pub fn forget(&self, shard: Shard) {
        self.0.lock().remove(&shard);
    }
}

pub fn overloaded() -> Error {
    Error::new(Code::Overloaded, "earlier corrections have yet to be worked in")
}

impl Replica {
    /// Waits until a shard may take a new copy, or fails with `Overloaded`.
    pub(super) async fn apply_backpressure(
        &self,
        shard: Shard,
        digest: Digest,
        copy: &[u8],
    ) -> Result<()> {
        let is_keyed =
            self.follower.catalog().tables.get(&shard.table).is_some_and(|it| it.is_keyed());
        if !is_keyed {
            return Ok(());
        }
        let rows = BatchRows::of(copy).count()? as u32;
        let admit = |lag| self.backpressure.admit(shard, digest, rows, lag);
        self.await_room(shard, rows, admit).await.then_some(()).ok_or_else(overloaded)
    }

    pub(super) async fn admit_retraction(&self, ask: AdmitRetraction) -> bool {
        let AdmitRetraction { shard, digest, rows } = ask;
        let admit = |lag| self.backpressure.admit_retraction(shard, digest, rows, lag);
        self.await_room(shard, rows, admit).await
    }

    /// Says whether so many rows have been admitted in time. `admit` is given the resolver's lag.
    async fn await_room(&self, shard: Shard, rows: u32, admit: impl Fn(Duration) -> bool) -> bool {
        // Readers ask the peer, which slows the writers if it must.
        if self.is_behind_a_peer(shard) {
            return true;
        }
        let (began, lag) = (Instant::now(), || self.store.resolver_lag(shard));
        // Slowing each sender is often enough, and spares it a refusal.
        let delay = LONGEST_WAIT.min(TIME_PER_ROW * rows);
        self.await_resolver(shard, delay, || lag() <= TOLERATED_LAG).await;
        let left = LONGEST_WAIT.saturating_sub(began.elapsed());
        self.await_resolver(shard, left, || admit(lag())).await
    }

    /// Hastens a shard's resolver until something is done, and says whether that was within the limit.
    pub(super) async fn await_resolver(
        &self,
        shard: Shard,
        limit: Duration,
        is_done: impl Fn() -> bool,
    ) -> bool {
        let deadline = Instant::now() + limit;
        while !is_done() {
            if Instant::now() >= deadline {
                return false;
            }
            self.store.hasten_resolver(shard);
            sleep_until(deadline.min(Instant::now() + RESOLVER_POLL)).await;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_model::{PartitionId, TableId};

    use super::*;

    const SHARD: Shard = Shard { table: TableId(0), partition: PartitionId(0) };
    const SECOND: Duration = Duration::from_secs(1);

    fn admits(replica: &Backpressure, batch: u128, rows: u32, lag: Duration) -> bool {
        replica.admit(SHARD, Digest(batch.to_le_bytes()), rows, lag)
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_stopped_by_its_rows_before_the_lag_shows_it() {
        let replica = Backpressure::default();
        let admitted = |batches: std::ops::Range<u128>, lag| {
            batches.filter(|&batch| admits(&replica, batch, 400_000, lag)).count()
        };
        assert_eq!(admitted(0..50, Duration::ZERO), 5);
        tokio::time::sleep(SECOND).await;
        assert_eq!([SECOND, Duration::ZERO].map(|lag| admitted(5..55, lag)), [0, 5]);
    }

    #[tokio::test(start_paused = true)]
    async fn retractions_wait_for_a_resolver_that_lags_and_keep_no_live_batch_out() {
        let (replica, lag) = (Backpressure::default(), 3 * SECOND);
        let is_admitted =
            |batch: &u128| replica.admit_retraction(SHARD, Digest(batch.to_le_bytes()), 5000, lag);
        assert_eq!((0..1000).take_while(is_admitted).count(), 51);
        assert!(admits(&replica, 0, 5000, lag));
    }

    #[tokio::test(start_paused = true)]
    async fn refused_batches_hold_half_of_the_room() {
        let replica = Backpressure::default();
        let admitted = |batches: std::ops::Range<u128>| {
            batches.filter(|&batch| admits(&replica, batch, 400_000, Duration::ZERO)).count()
        };
        assert_eq!(admitted(0..20), 5);
        tokio::time::sleep(SECOND).await;
        assert_eq!([20..40, 5..20].map(admitted), [3, 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_refused_batch_goes_before_those_that_came_later() {
        let (replica, stuck) = (Backpressure::default(), Instant::now() - 3 * SECOND);
        let mut correction = 1;
        for _ in 0..200 {
            while admits(&replica, correction, 400_000, stuck.elapsed()) {
                correction += 1;
            }
            if admits(&replica, 0, 70_000, stuck.elapsed()) {
                return assert_eq!(correction, 4);
            }
            tokio::time::sleep(SECOND).await;
        }
        panic!("the corrections have had every turn");
    }

    #[tokio::test(start_paused = true)]
    async fn batches_pass_replicas_that_have_met_them_in_different_orders() {
        let (replicas, stuck) = (<[Backpressure; 4]>::default(), Instant::now() - 3 * SECOND);
        for (nth, replica) in (0..).zip(&replicas) {
            assert!(admits(replica, 9, 400_000, stuck.elapsed()));
            (0..4).for_each(|it| _ = admits(replica, (nth + it) % 4, 70_000, stuck.elapsed()));
            tokio::time::sleep(SECOND).await;
        }
        let mut waiting = Vec::from_iter(0..4);
        for _ in 0..60 {
            waiting.retain(|&batch| {
                replicas.iter().filter(|it| !admits(it, batch, 70_000, stuck.elapsed())).count() > 0
            });
            tokio::time::sleep(SECOND).await;
        }
        assert!(waiting.is_empty(), "{waiting:?}");
    }
}
