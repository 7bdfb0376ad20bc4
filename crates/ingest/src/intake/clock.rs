//! The time by which a row counts as ahead, and is [reserved](super::routing) for its key.
//!
//! A reservation pins a key to its partition until it ends, and a row that should have had one pins all keys of
//! its shard. So one node's wrong clock must not decide, and the voters are asked now and then.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::Shared;

const ASK_EVERY: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct VotersClock {
    /// What the voters last said, and when.
    told: Mutex<Option<(i64, Instant)>>,
    /// When they are next to be asked. The batch that asks them holds the lock.
    due: tokio::sync::Mutex<Option<Instant>>,
}

impl Shared {
    /// The voters' time, or this node's as long as they have never told theirs.
    pub(super) async fn voters_micros(&self) -> i64 {
        let VotersClock { told, due } = &self.clock;
        let is_known = told.lock().is_some();
        let turn = if is_known { due.try_lock().ok() } else { Some(due.lock().await) };
        if let Some(mut due) = turn.filter(|due| due.is_none_or(|it| it <= Instant::now())) {
            let pause = match timeout(PATIENCE, Box::pin(self.ledger.wall_micros())).await {
                Ok(Ok(micros)) => {
                    *told.lock() = Some((micros, Instant::now()));
                    ASK_EVERY
                }
                _ => RETRY_AFTER,
            };
            *due = Some(Instant::now() + pause);
        }
        match *told.lock() {
            Some((micros, then)) => micros.saturating_add(then.elapsed().as_micros() as i64),
            None => self.host.wall_clock_micros(),
        }
    }
}
