//! Keeps corrections from coming faster than they are resolved, which would shut readers out.
//!
//! A keyed shard takes any number of rows while its resolver keeps up. Once that lags, all senders
//! together get a rate far below the resolver's, so the backlog shrinks whatever the load. The rate is not
//! zero, so that a resolver which is stuck, or is rebuilding its list, does not stop every write.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tallyfold_codec::BatchRows;
use tallyfold_model::{Code, Error, Result, Shard};
use tokio::time::{Instant, sleep_until};

use super::Replica;

const TOLERATED_LAG: Duration = Duration::from_secs(2);
const TIME_PER_ROW: Duration = Duration::from_micros(200);
/// A copy never waits for as long as its sender does.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
const RESOLVER_POLL: Duration = Duration::from_millis(20);

/// For each shard that lags, when the rows that it has admitted will have had their time.
#[derive(Default)]
pub struct Backpressure(Mutex<BTreeMap<Shard, Instant>>);

impl Backpressure {
    /// Gives some rows their turn, and says how long they must wait, unless that turn is too far off.
    fn reserve(&self, shard: Shard, rows: u32) -> Option<Duration> {
        let (now, mut shards) = (Instant::now(), self.0.lock());
        shards.retain(|_, busy_until| now < *busy_until);
        let busy_until = shards.entry(shard).or_insert(now);
        (*busy_until <= now + LONGEST_WAIT).then_some(())?;
        *busy_until += TIME_PER_ROW * rows;
        Some(LONGEST_WAIT.min(*busy_until - now))
    }
}

impl Replica {
    /// Waits until a shard may take a new copy, or fails with `Overloaded`.
    pub(super) async fn apply_backpressure(&self, shard: Shard, copy: &[u8]) -> Result<()> {
        let lag = || self.store.resolver_lag(shard);
        let keeps_up = || lag() <= TOLERATED_LAG;
        if lag().is_zero() {
            self.backpressure.0.lock().remove(&shard);
        }
        if keeps_up() {
            return Ok(());
        }
        let turn = self.backpressure.reserve(shard, BatchRows::of(copy).count()? as u32);
        self.await_resolver(shard, turn.unwrap_or(LONGEST_WAIT), keeps_up).await;
        if turn.is_some() || keeps_up() {
            return Ok(());
        }
        Err(Error::new(Code::Overloaded, "earlier corrections have yet to be worked in"))
    }

    pub(super) async fn await_resolver(
        &self,
        shard: Shard,
        limit: Duration,
        is_done: impl Fn() -> bool,
    ) {
        let deadline = Instant::now() + limit;
        while !is_done() && Instant::now() < deadline {
            self.store.hasten_resolver(shard);
            sleep_until(deadline.min(Instant::now() + RESOLVER_POLL)).await;
        }
    }
}
