//! Lists the many `cluster_by` values of an editor's part.
//!
//! A commit usually lists only a few values. One that has more leaves its shard with "any" for good, and every
//! query then needs that partition, even while it is away. An editor's part has a row or two of each value that
//! the shard holds, so it is worth a long list. A topic's parts have all values many times a second, and their
//! lists would cost more than their rows. So each shard has an allowance.

use std::time::Duration;

use parking_lot::Mutex;
use tallyfold_codec::Reader;
use tallyfold_model::{KeySet, Shard, Table, ZoneMap};
use tokio::time::Instant;

use super::{Shared, write::Parcel};
use crate::{cache::Cache, copies};

/// The allowance grows by one value in so long.
const TIME_A_VALUE: Duration = Duration::from_millis(100);
/// What can be saved up, in that time. A history of corrections may come in one go.
const BURST: Duration = Duration::from_secs(800);
const BUDGET_BYTES: usize = 1 << 20;

/// When each shard's allowance will be whole again.
pub struct Allowances(Mutex<Cache<Shard, Instant>>);

impl Allowances {
    pub fn new() -> Self {
        Self(Cache::new(BUDGET_BYTES).into())
    }

    fn is_left(&self, shard: Shard) -> bool {
        self.0.lock().get(&shard).is_none_or(|&whole| whole < Instant::now() + BURST)
    }

    /// A part without a list counts as the longest, since later lists are of no use to its shard.
    fn charge(&self, shard: Shard, keys: &KeySet) {
        let values = keys.values().map_or(KeySet::MOST_IN_A_UNION, |it| it.len());
        let (now, mut all) = (Instant::now(), self.0.lock());
        let whole = all.take(&shard).unwrap_or(now).max(now) + TIME_A_VALUE * values as u32;
        all.put(shard, whole.min(now + 2 * BURST), 0);
    }
}

impl Shared {
    /// The zone map for the commit of a part, or of a whole batch.
    pub(super) async fn listed_zone_map(
        &self,
        table: &Table,
        shard: Shard,
        parcel: &Parcel,
    ) -> ZoneMap {
        if unlisted_column(table, parcel).is_none() {
            return parcel.zone_map.clone();
        }
        let zone_map = match self.allowances.is_left(shard) {
            true => self.narrowest_zone_map(table, parcel).await,
            false => parcel.zone_map.clone(),
        };
        self.allowances.charge(shard, &zone_map.keys);
        zone_map
    }

    /// The same, whatever allowance is left.
    pub(super) async fn narrowest_zone_map(&self, table: &Table, parcel: &Parcel) -> ZoneMap {
        let mut zone_map = parcel.zone_map.clone();
        if let Some(column) = unlisted_column(table, parcel) {
            let (spec, copy) = (table.spec.clone(), parcel.copy.clone());
            let list = move || match copies::read(&spec, Reader::new(&copy)) {
                Ok(rows) => KeySet::of_at_most(rows.column(column), KeySet::MOST_IN_A_UNION),
                Err(_) => KeySet::Any,
            };
            zone_map.keys = self.work_on(parcel.rows as usize, list).await;
        }
        zone_map
    }
}

/// A keyed table's `cluster_by` column, if a zone map has too little space for its values.
fn unlisted_column(table: &Table, parcel: &Parcel) -> Option<usize> {
    table.spec.cluster_by.filter(|_| table.is_keyed() && parcel.zone_map.keys == KeySet::Any)
}

#[cfg(test)]
mod tests {
    use tallyfold_model::{ClusterKey, PartitionId, TableId};

    use super::*;

    /// How many of a thousand parts with a hundred values are listed, if they come so far apart.
    async fn listed(gap: Duration) -> usize {
        let (allowances, mut listed) = (Allowances::new(), 0);
        let shard = Shard { table: TableId(1), partition: PartitionId(0) };
        let values = KeySet::Only((0..100).map(ClusterKey::Number).collect());
        for _ in 0..1000 {
            let is_left = allowances.is_left(shard);
            allowances.charge(shard, if is_left { &values } else { &KeySet::Any });
            listed += usize::from(is_left);
            tokio::time::sleep(gap).await;
        }
        listed
    }

    #[tokio::test(start_paused = true)]
    async fn an_editor_is_always_listed_and_a_topic_only_at_first() {
        assert_eq!(listed(Duration::from_secs(20)).await, 1000);
        assert_eq!(listed(Duration::from_millis(100)).await, 81);
    }
}
