//! The time by which a row counts as ahead, and is [reserved](super::routing) for its key.
//!
//! A reservation pins a key to its partition until it ends, and a row that should have had one pins all keys of
//! its shard. So one node's wrong clock must not decide, and the voters are asked now and then.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::OwnedMutexGuard,
    time::{Instant, timeout},
};

use super::Shared;

const ASK_EVERY: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct VotersClock {
    /// What the voters last said, and when.
    told: Mutex<Option<(i64, Instant)>>,
    /// When they are next to be asked. Whoever asks them holds the lock.
    due: Arc<tokio::sync::Mutex<Option<Instant>>>,
}

impl Shared {
    /// The voters' time, or this node's as long as they have never told theirs. While batches keep coming, none
    /// waits for the voters.
    pub(super) async fn voters_micros(&self) -> i64 {
        let (told, due) = (*self.clock.told.lock(), self.clock.due.clone());
        let turn = match told {
            Some(_) => due.try_lock_owned().ok(),
            None => Some(due.lock_owned().await),
        };
        if let Some(due) = turn.filter(|due| due.is_none_or(|it| it <= Instant::now())) {
            let is_recent = told.is_some_and(|(_, then)| then.elapsed() < 2 * ASK_EVERY);
            match self.this.upgrade().filter(|_| is_recent) {
                Some(intake) => self.host.spawn(async move { intake.ask_voters(due).await }),
                None => self.ask_voters(due).await,
            }
        }
        match *self.clock.told.lock() {
            Some((micros, then)) => micros.saturating_add(then.elapsed().as_micros() as i64),
            None => self.host.wall_clock_micros(),
        }
    }

    async fn ask_voters(&self, mut due: OwnedMutexGuard<Option<Instant>>) {
        let pause = match timeout(PATIENCE, Box::pin(self.ledger.wall_micros())).await {
            Ok(Ok(micros)) => {
                *self.clock.told.lock() = Some((micros, Instant::now()));
                ASK_EVERY
            }
            _ => RETRY_AFTER,
        };
        *due = Some(Instant::now() + pause);
    }
}
