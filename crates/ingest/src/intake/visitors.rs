//! Notices the meters that have moved to a producer for good, and has its home take them over.
//!
//! A *visitor* is a key in a producer's batch that belongs to another partition than the producer's home.
//! One that comes with a later time in several batches in a row has moved. A correction does not, and
//! an editor's batches seldom repeat a key. A collector's batch of many rounds counts as several, or a daily
//! one would take three days. This is only ever a hint: a wrong guess costs a hand-over.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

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
/// So many times of one key count as a batch.
const TIMES_A_BATCH: usize = 3;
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
    let mut times_of = BTreeMap::<_, BTreeSet<i64>>::new();
    for &row in rows {
        times_of
            .entry(keys.fingerprints[row as usize])
            .or_default()
            .insert(keys.times[row as usize]);
    }
    // An editor may send a whole day of one meter, but few of its rows are at home.
    let last_round = keys.times.iter().max().filter(|_| 2 * rows.len() < keys.times.len());
    let mut due = Vec::new();
    let visits = times_of.into_iter().filter_map(|(key, mut times)| {
        let found = earlier.binary_search_by_key(&key, |visit| visit.key);
        let known = found.ok().map(|at| earlier[at]);
        times.retain(|&time| known.is_none_or(|it| it.last_time < time));
        let Some((&first_time, &last_time)) = times.first().zip(times.last()) else { return known };
        let before = known.unwrap_or(Visit { key, first_time, last_time, batches: 0 });
        let more =
            if last_round == Some(&last_time) { times.len().div_ceil(TIMES_A_BATCH) } else { 1 };
        let visit =
            Visit { last_time, batches: before.batches.saturating_add(more as u32), ..before };
        let doublings = |visit: Visit| (visit.batches / BATCHES_TO_SETTLE).checked_ilog2();
        due.extend((doublings(before) < doublings(visit)).then_some(visit));
        Some(visit)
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
        // A home that takes no batches would keep these keys from being saved anywhere.
        if !self.has_quorum(to).await {
            return Ok(());
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// For each batch of so many rounds, whether a hand-over is due. The visitor is in the first rounds.
    fn are_due(at_home: u64, batches: &[(i64, i64)]) -> Vec<bool> {
        let (mut visits, mut first) = (Vec::new(), 0);
        let is_due = |&(rounds, visited): &(i64, i64)| {
            let own = (1..=at_home).flat_map(|key| (0..rounds).map(move |round| (key, round)));
            let rows = (0..visited).map(|round| (0, round)).chain(own);
            let (fingerprints, times): (_, Vec<i64>) =
                rows.map(|it| (KeyFingerprint(it.0), first + it.1)).unzip();
            let (away, keys) =
                (Vec::from_iter(0..visited as u32), RowKeys { fingerprints, times: times.into() });
            let (next, due) = next_visits(&visits, &keys, &away);
            (visits, first) = (next, first + rounds);
            !due.is_empty()
        };
        batches.iter().map(is_due).collect()
    }

    #[test]
    fn a_meter_has_moved_after_three_batches_or_after_many_rounds_of_a_collector() {
        assert_eq!(are_due(9, &[(1, 1); 7]), [false, false, true, false, false, true, false]);
        assert_eq!(are_due(9, &[(12, 12)]), [true]);
        assert_eq!(are_due(9, &[(12, 11)]), [false], "it has left again");
        assert_eq!(are_due(0, &[(12, 12)]), [false], "an editor has sent its day");
    }
}
