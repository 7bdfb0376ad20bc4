//! The space that a worker keeps back from new copies, and when its disk will be full.
//!
//! All versions of a key lie in one shard, so a correction has no other place to go, and its whole batch would
//! wait for it. A worker therefore refuses new readings of any table while it still has a *reserve*. Corrections
//! may use half of that. Once the partition is [full](Space::Full) its producers have been sent elsewhere, so
//! whatever still comes must come here, and may use all.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use tallyfold_codec::BatchRows;
use tallyfold_host::rest;
use tallyfold_model::{Shard, Space, TableId, TimeSpan};
use tokio::time::Instant;

use super::{Replica, disk::AMPLE_BYTES};
use crate::controller::forecasts::Forecast;

const LEAST_ROOM_FOR_FOLDS_BYTES: u64 = 8 << 20;
/// A step takes about a 24th of a table's rows at most, and their states are usually a small part of that.
const ROOM_FOR_FOLDS_ONE_PART_IN: u64 = 256;
/// Late rows and corrections are about this part of a utility's rows.
const RESERVE_ONE_PART_IN: u64 = 16;
const WEIGH_EVERY: Duration = Duration::from_secs(10);
/// A forecast goes by so many weighings, which is an hour's.
const WEIGHINGS: usize = 360;

/// The reserve of a worker whose keyed tables take so many bytes.
pub fn reserve_bytes(keyed_bytes: u64) -> u64 {
    (keyed_bytes / RESERVE_ONE_PART_IN).min(AMPLE_BYTES)
}

/// What the shards took of the disk at some times, the oldest first.
pub type Weighings = VecDeque<(Instant, u64)>;

impl Replica {
    /// The space that a new copy must leave.
    pub(super) fn room_to_leave(&self, shard: Shard, copy: &[u8]) -> u64 {
        let catalog = self.follower.catalog();
        let sources =
            catalog.tables.values().filter_map(|it| Some((it.id, it.state_source()?.table)));
        let (state_tables, sources): (BTreeSet<_>, BTreeSet<_>) = sources.unzip();
        // Rows that a view outlives free their space only once their replicas are whole and have stored their
        // states, so a disk that was quite full would stay so.
        if state_tables.contains(&shard.table) {
            return 0;
        }
        let folded_bytes = self.bytes_of(|table| sources.contains(&table));
        let for_folds = LEAST_ROOM_FOR_FOLDS_BYTES + folded_bytes / ROOM_FOR_FOLDS_ONE_PART_IN;
        self.reserve_denied_to(shard, copy) + if sources.is_empty() { 0 } else { for_folds }
    }

    fn reserve_denied_to(&self, shard: Shard, copy: &[u8]) -> u64 {
        let (catalog, layout) = (self.follower.catalog(), self.follower.layout());
        if layout.partitions.get(&shard.partition).is_some_and(|it| it.space == Space::Full) {
            return 0;
        }
        let key_time = |id| {
            let spec = &catalog.tables.get(&id)?.spec;
            spec.key_time_column().map(|at| (at, spec.columns[at].column_type.arrow()))
        };
        let reserve = reserve_bytes(self.bytes_of(|table| key_time(table).is_some()));
        let has_only_old_rows = || {
            let (at, data_type) = key_time(shard.table)?;
            let times = TimeSpan::of(&BatchRows::of(copy).values(at, &data_type).ok()?)?;
            Some(times.last <= self.store.newest_time(shard)?)
        };
        let is_at_stake = self.disk.free_bytes() < Some(2 * reserve + copy.len() as u64);
        if is_at_stake && has_only_old_rows() == Some(true) { reserve / 2 } else { reserve }
    }

    /// What the shards of some tables take of the disk.
    fn bytes_of(&self, is_among: impl Fn(TableId) -> bool) -> u64 {
        let shards = self.store.shards().into_iter().filter(|it| is_among(it.table));
        shards.filter_map(|it| Some(self.store.status(it)?.disk_bytes)).sum()
    }

    pub(super) async fn keep_weighing(self: Arc<Self>) {
        loop {
            let weighing = (Instant::now(), self.bytes_of(|_| true));
            {
                let mut weighings = self.weighings.lock();
                weighings.push_back(weighing);
                let excess = weighings.len().saturating_sub(WEIGHINGS);
                weighings.drain(..excess);
            }
            rest(WEIGH_EVERY).await;
        }
    }

    /// When new readings will be refused, if the shards go on growing as they have lately.
    pub(super) fn forecast(&self) -> Option<Forecast> {
        let catalog = self.follower.catalog();
        let has_key_time =
            |id| catalog.tables.get(&id).is_some_and(|it| it.spec.key_time_column().is_some());
        let free_bytes = self.disk.free_bytes()?;
        let room_bytes = free_bytes.saturating_sub(reserve_bytes(self.bytes_of(has_key_time)));
        let oldest = self.weighings.lock().front().copied();
        let full_in = || {
            let (then, bytes) = oldest.filter(|(then, _)| then.elapsed() >= WEIGH_EVERY)?;
            let growth = self.bytes_of(|_| true).saturating_sub(bytes);
            room_bytes.saturating_mul(then.elapsed().as_secs()).checked_div(growth)
        };
        Some(Forecast { free_bytes, full_in_s: if room_bytes == 0 { Some(0) } else { full_in() } })
    }
}
