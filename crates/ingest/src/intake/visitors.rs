//! Notices the meters that have moved to a producer for good, and has its home take them over.
//!
//! A *visitor* is a key in a producer's batch that belongs to another partition than the producer's home.
//! One that comes with a later time in several batches in a row has moved. A correction does not, and
//! an editor's batches seldom repeat a key. This is only ever a hint: a wrong guess costs a hand-over.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tallyfold_ledger::HandOver;
use tallyfold_model::{KeyFingerprint, PartitionId, Result, RowKeys, Table, TableId};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Shared,
    route::{KEYS_IN_A_COMMAND, Share},
};
use crate::cache::Cache;

/// A hand-over is asked for after so many batches, and again whenever their number has doubled.
const BATCHES_TO_SETTLE: u32 = 3;
const BUDGET_BYTES: usize = 16 << 20;

/// The visitors in each producer's last batch.
pub struct Visitors(Mutex<Cache<(TableId, u64), Vec<Visit>>>);

/// A key's run of batches.
#[derive(Clone, Copy)]
struct Visit {
    key: KeyFingerprint,
    first_time: i64,
    last_time: i64,
    batches: u32,
}

impl Visitors {
    pub fn new() -> Self {
        Self(Cache::new(BUDGET_BYTES).into())
    }
}

/// The visits that go on or begin with some rows, in the order of their keys, and those that are due.
fn next_visits(earlier: &[Visit], keys: &RowKeys, rows: &[u32]) -> (Vec<Visit>, Vec<Visit>) {
    let mut newest = BTreeMap::new();
    for &row in rows {
        let time = keys.times[row as usize];
        let known = newest.entry(keys.fingerprints[row as usize]).or_insert(time);
        *known = time.max(*known);
    }
    let mut due = Vec::new();
    let visits = newest.into_iter().map(|(key, time)| {
        let Ok(at) = earlier.binary_search_by_key(&key, |visit| visit.key) else {
            return Visit { key, first_time: time, last_time: time, batches: 1 };
        };
        if time <= earlier[at].last_time {
            return earlier[at];
        }
        let batches = earlier[at].batches.saturating_add(1);
        let visit = Visit { last_time: time, batches, ..earlier[at] };
        if batches.is_multiple_of(BATCHES_TO_SETTLE)
            && (batches / BATCHES_TO_SETTLE).is_power_of_two()
        {
            due.push(visit);
        }
        visit
    });
    (visits.collect(), due)
}

impl Shared {
    /// Notes how a producer's batch, which has been saved, was divided.
    pub(super) async fn note_visitors(
        &self,
        table: &Table,
        producer: &str,
        keys: &Arc<RowKeys>,
        shares: &[Share],
    ) {
        let home = self.home_of_producer(table.id, producer);
        let Some(home) = home.filter(|_| table.spec.key_time_column().is_some()) else { return };
        let name = (table.id, xxh3_64(producer.as_bytes()));
        let earlier = self.visitors.0.lock().take(&name).unwrap_or_default();
        let away = || shares.iter().filter(|share| share.partition != home);
        let rows = Vec::from_iter(away().flat_map(|share| &share.rows).copied());
        if rows.is_empty() {
            return;
        }
        let keys = keys.clone();
        let (visits, due) =
            self.work_on(rows.len(), move || next_visits(&earlier, &keys, &rows)).await;
        let bytes = size_of_val(&visits[..]);
        self.visitors.0.lock().put(name, visits, bytes);
        if let Some(intake) = self.this.upgrade().filter(|_| !due.is_empty()) {
            let (table, owners) = (table.id, Vec::from_iter(away().map(|share| share.partition)));
            // If it fails, the visitors are due again some batches later.
            self.host.spawn(async move { drop(intake.hand_over(table, due, owners, home).await) });
        }
    }

    async fn hand_over(
        &self,
        table: TableId,
        visits: Vec<Visit>,
        owners: Vec<PartitionId>,
        to: PartitionId,
    ) -> Result<()> {
        for visits in visits.chunks(KEYS_IN_A_COMMAND) {
            let as_far_again = |it: &Visit| {
                it.last_time.saturating_add(it.last_time.saturating_sub(it.first_time))
            };
            let within = visits.iter().map(as_far_again).max().unwrap_or(i64::MIN);
            let keys = visits.iter().map(|visit| visit.key).collect();
            if let Some(at) = self.ledger.hand_over(table, HandOver { keys, to, within }).await? {
                self.forget_ceded(table, owners.iter().copied().collect(), at).await?;
            }
        }
        Ok(())
    }
}
