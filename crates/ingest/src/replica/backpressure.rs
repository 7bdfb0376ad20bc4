//! Keeps corrections from coming faster than they are resolved, which would shut readers out.
//!
//! A keyed shard takes only so many rows beyond those that it has resolved, and fewer once its resolver
//! lags. Further rows get a rate far below the resolver's, so the backlog shrinks whatever the load. That
//! rate is not zero, so that a resolver which is stuck, or is rebuilding its list, does not stop every write.
//!
//! Each size of batch has its own account, so that bulk corrections do not shut out live readings.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use parking_lot::Mutex;
use tallyfold_codec::BatchRows;
use tallyfold_model::{Code, Error, Result, Shard};
use tokio::time::{Instant, sleep_until};

use super::Replica;

const TOLERATED_LAG: Duration = Duration::from_secs(2);
/// The unresolved rows of one account while the lag is tolerated. Rows can come far faster than corrections
/// are resolved, so the lag alone would show a flood too late.
const MOST_UNRESOLVED_ROWS: u64 = 2_000_000;
/// For each account: the most rows of one of its batches, and its unresolved rows beyond the tolerated lag.
const ACCOUNTS: [(u32, u64); 4] =
    [(256, 50_000), (8192, 250_000), (65_536, 250_000), (u32::MAX, 0)];
const TIME_PER_ROW: Duration = Duration::from_micros(200);
/// About how long a copy waits for its commit, before which the lag does not show it.
const COMMIT_DELAY: Duration = Duration::from_millis(250);
/// A copy never waits for as long as its sender does.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
const RESOLVER_POLL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Backpressure(Mutex<BTreeMap<Shard, [Account; ACCOUNTS.len()]>>);

#[derive(Default)]
struct Account {
    /// When the rows were admitted that may be unresolved, oldest first, and their sum.
    admitted: VecDeque<(Instant, u64)>,
    rows: u64,
    /// When the rows that were admitted beyond the limit will have had their time.
    busy_until: Option<Instant>,
}

impl Backpressure {
    /// Whether a shard whose resolver has this lag takes a batch now. If so, the batch is counted.
    fn admit(&self, shard: Shard, rows: u32, lag: Duration) -> bool {
        let nth = ACCOUNTS.partition_point(|&(most_rows, _)| most_rows < rows);
        let (now, mut shards) = (Instant::now(), self.0.lock());
        let account = &mut shards.entry(shard).or_default()[nth];
        let is_resolved = |(at, _): &mut (Instant, u64)| now - *at > lag + COMMIT_DELAY;
        while let Some((_, resolved)) = account.admitted.pop_front_if(is_resolved) {
            account.rows -= resolved;
        }
        let is_lagging = lag > TOLERATED_LAG;
        let limit = if is_lagging { ACCOUNTS[nth].1 } else { MOST_UNRESOLVED_ROWS };
        if account.rows >= limit {
            if !is_lagging || account.busy_until > Some(now) {
                return false;
            }
            account.busy_until = Some(now + TIME_PER_ROW * rows);
        }
        account.rows += u64::from(rows);
        match account.admitted.back_mut() {
            Some((at, together)) if now - *at < RESOLVER_POLL => *together += u64::from(rows),
            _ => account.admitted.push_back((now, rows.into())),
        }
        true
    }

    pub fn forget(&self, shard: Shard) {
        self.0.lock().remove(&shard);
    }
}

impl Replica {
    /// Waits until a shard may take a new copy, or fails with `Overloaded`.
    pub(super) async fn apply_backpressure(&self, shard: Shard, copy: &[u8]) -> Result<()> {
        if !self.follower.catalog().tables.get(&shard.table).is_some_and(|it| it.is_keyed()) {
            return Ok(());
        }
        let (began, rows) = (Instant::now(), BatchRows::of(copy).count()? as u32);
        let lag = || self.store.resolver_lag(shard);
        // Slowing each sender is often enough, and spares it a refusal.
        let delay = LONGEST_WAIT.min(TIME_PER_ROW * rows);
        self.await_resolver(shard, delay, || lag() <= TOLERATED_LAG).await;
        let admit = || self.backpressure.admit(shard, rows, lag());
        match self.await_resolver(shard, LONGEST_WAIT.saturating_sub(began.elapsed()), admit).await
        {
            true => Ok(()),
            false => {
                Err(Error::new(Code::Overloaded, "earlier corrections have yet to be worked in"))
            }
        }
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

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_stopped_by_its_rows_before_the_lag_shows_it() {
        let shard = Shard { table: TableId(0), partition: PartitionId(0) };
        let (accounts, second) = (Backpressure::default(), Duration::from_secs(1));
        let admitted = |lag| (0..50).filter(|_| accounts.admit(shard, 400_000, lag)).count();
        assert_eq!(admitted(Duration::ZERO), 5);
        tokio::time::sleep(second).await;
        assert_eq!([second, Duration::ZERO].map(admitted), [0, 5]);
    }
}
