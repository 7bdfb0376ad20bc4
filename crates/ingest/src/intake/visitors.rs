//! Notices the meters that have moved to a producer, and has its home take them over.
//!
//! A *visitor* is a key that is read in a batch's last round, and whose row there belongs to another partition
//! than the producer's home. A correction is older than that round. The ledger takes the rest on itself: it
//! hands a key over only if the round is about as new as the old owner's newest row, so a late batch moves nothing.
//!
//! A few visitors are handed over at once. A batch with many is an editor's, or its producer's home has
//! moved, and only in the second case do the same keys come again with later times.
//!
//! All this is only ever a hint: a wrong guess costs a hand-over.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use tallyfold_ledger::HandOver;
use tallyfold_model::{
    KeyFingerprint, PartitionId, Result, Shard, Snapshot, Space, TableId, TimeSpan,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Shared,
    backlog::TakeOverGaps,
    routing::{BatchKeys, KEYS_IN_A_COMMAND, Share},
    write::Copier,
};
use crate::cache::Cache;

/// A key changes hands this long after its old owner's newest row. Every sender has heard of it by the time
/// that its rows come so far, so no commit is refused.
const LEAD_MICROS: i64 = 10_000_000;
/// A round is live if it is at most this much older than the old owner's newest row.
const LIVE_MICROS: i64 = 60_000_000;
/// Visitors are few if they are at most one in so many of a batch's keys.
const FEW_ARE_ONE_IN: usize = 4;
/// So many visitors of a batch are looked for in the producer's next.
const SAMPLED_VISITORS: usize = 16;
const BUDGET_BYTES: usize = 4 << 20;

/// The stay of each producer's visitors, if its last batch had any.
pub struct Visitors(Mutex<Cache<(TableId, u64), Stay>>);

/// A run of batches with about the same visitors.
struct Stay {
    since: i64,
    /// The first visitors of the last batch, each with its time.
    sample: Vec<(KeyFingerprint, i64)>,
}

/// The visitors of one batch.
struct Visit {
    /// In order, each with its newest time.
    visitors: Vec<(KeyFingerprint, i64)>,
    /// From the first to the last time of a typical visitor.
    times: TimeSpan,
    /// Whether they are few, or their owners are full.
    is_due_at_once: bool,
}

impl Visitors {
    pub fn new() -> Self {
        Self(Cache::new(BUDGET_BYTES).into())
    }
}

impl Visit {
    /// The visitors among some rows of a batch, if there are any.
    fn among(keys: &BatchKeys, away: &[u32]) -> Option<Self> {
        let times_of = keys.times_by_key(0..keys.times.len() as u32);
        let round = last_round(times_of.values().map(|it| it.last).collect())?;
        let rows = away.iter().map(|&at| (keys.fingerprints[at as usize], keys.times[at as usize]));
        let is_live = |(key, time): &(_, i64)| round <= *time && times_of[key].last == *time;
        let mut visitors = Vec::from_iter(rows.filter(is_live));
        visitors.sort_unstable();
        visitors.dedup();
        let mut times = Vec::from_iter(visitors.iter().map(|(key, _)| times_of[key]));
        let middle = times.len().checked_sub(1)? / 2;
        let times = *times.select_nth_unstable_by_key(middle, |it| it.last).1;
        Some(Self {
            is_due_at_once: FEW_ARE_ONE_IN * visitors.len() <= times_of.len(),
            visitors,
            times,
        })
    }

    /// The stay that it goes on or begins, and the time to which its producer will soon have come, if its
    /// visitors are to be handed over. A producer that lags is given as long again as it has stayed.
    fn after(&self, earlier: Option<Stay>) -> (Stay, Option<i64>) {
        let has_returned = |(key, before): &&(KeyFingerprint, i64)| {
            let found = self.visitors.binary_search_by_key(key, |it| it.0);
            found.is_ok_and(|at| *before < self.visitors[at].1)
        };
        let goes_on =
            |it: &Stay| 4 * it.sample.iter().filter(has_returned).count() >= 3 * it.sample.len();
        let earlier = earlier.filter(goes_on);
        let TimeSpan { first, last } = self.times;
        let since = earlier.as_ref().map_or(first, |it| it.since.min(first));
        let soon = last.saturating_sub(since).saturating_add(LIVE_MICROS + LEAD_MICROS);
        let sample = self.visitors.iter().take(SAMPLED_VISITORS).copied().collect();
        let is_due = self.is_due_at_once || earlier.is_some();
        (Stay { since, sample }, is_due.then_some(last.saturating_add(soon)))
    }
}

/// The time at which a batch's last round begins, given each key's newest. Meters need not share a clock, so
/// it is Tukey's fence: what lies below is an outlier.
fn last_round(mut newest: Vec<i64>) -> Option<i64> {
    let last = newest.len().checked_sub(1)?;
    let [low, high] = [last / 4, last - last / 4].map(|at| *newest.select_nth_unstable(at).1);
    Some(low.saturating_sub((high.saturating_sub(low) / 2).saturating_mul(3)))
}

impl Copier<'_> {
    /// The partition to which this batch's keys may be handed over, and the shares that others own.
    fn home_and_strangers(&self) -> Option<(PartitionId, Vec<&Share>)> {
        self.table.spec.key_time_column()?;
        let home = self.intake.home_of_producer(self.table.id, &self.parcel.batch.producer);
        let is_leaving_region = !self.full_regions.is_empty();
        let home = home.filter(|_| !is_leaving_region);
        let mut strangers = Vec::from_iter(&self.shares);
        // Even a producer that has no one home takes its keys from owners that are full.
        strangers
            .retain(|share| home.is_some() || is_leaving_region || self.is_full(share.partition));
        let to = home.or_else(|| self.place().ok().filter(|_| !strangers.is_empty()))?;
        strangers.retain(|share| share.partition != to);
        Some((to, strangers))
    }

    fn is_full(&self, partition: PartitionId) -> bool {
        self.intake
            .ledger
            .layout()
            .partitions
            .get(&partition)
            .is_some_and(|it| it.space == Space::Full)
    }

    /// Has the visitors of a batch that has been saved handed over, in the background.
    pub(super) fn note_visitors(&self, keys: &Arc<BatchKeys>) {
        let Some((to, away)) = self.home_and_strangers() else { return };
        let table = self.table.id;
        let name = (table, xxh3_64(self.parcel.batch.producer.as_bytes()));
        let earlier = self.intake.visitors.0.lock().take(&name);
        let Some(intake) = self.intake.this.upgrade().filter(|_| !away.is_empty()) else { return };
        let rows = Vec::from_iter(away.iter().flat_map(|share| &share.rows).copied());
        let (has_taken_rows, keys) = (away.len() < self.shares.len(), keys.clone());
        let is_urgent = away.iter().all(|share| self.is_full(share.partition));
        self.intake.host.spawn(async move {
            let visit = intake.work_on(keys.times.len(), move || Visit::among(&keys, &rows));
            let Some(mut visit) = visit.await else { return };
            visit.is_due_at_once |= is_urgent;
            let (stay, within) = visit.after(earlier);
            intake.visitors.0.lock().put(name, stay, SAMPLED_VISITORS * size_of::<[i64; 2]>());
            // A home that takes no batches would keep these keys from being saved anywhere.
            if let Some(within) = within
                && (has_taken_rows || intake.has_quorum(to).await)
            {
                let keys = visit.visitors.into_iter().map(|(key, _)| key).collect();
                // If it fails, the visitors are due again with the next batch.
                let hand_over = HandOver { keys, to, within };
                intake.hand_over(table, hand_over, LEAD_MICROS).await.ok();
            }
        });
    }

    /// Takes the keys of this batch from an owner that cannot store its part, if all the rows of that part are newer
    /// than the owner's. One that `is_full` can be [searched](super::backlog) too. It says whether any has changed hands.
    pub(super) async fn take_over_from(&self, owner: PartitionId, is_full: bool) -> bool {
        let Some((to, away)) = self.home_and_strangers() else { return false };
        let share = away.into_iter().find(|share| share.partition == owner);
        let Some((share, batch)) = share.zip(self.parcel.keys.as_ref()) else { return false };
        let rows = || share.rows.iter().map(|&row| row as usize);
        let keys = Vec::from_iter(BTreeSet::from_iter(rows().map(|row| batch.fingerprints[row])));
        let times = || rows().map(|row| batch.times[row]);
        let Some((first, last)) = times().min().zip(times().max()) else { return false };
        let (intake, table) = (self.intake, self.table.id);
        if !intake.has_quorum(to).await {
            return false;
        }
        let hand_over = HandOver { keys: keys.clone(), to, within: first };
        let mut at = intake.hand_over(table, hand_over, 0).await.ok().flatten();
        let has_room = !self.is_full(to) && !self.failures.contains_key(&to);
        if at.is_none() && is_full && has_room && !self.failures.contains_key(&owner) {
            let (shard, times) = (Shard { table, partition: owner }, TimeSpan { first, last });
            at = intake.take_over_gaps(TakeOverGaps { shard, keys, times, to }).await;
        }
        let Some(at) = at else { return false };
        intake.hear_of_cessions(table, at).await.is_ok()
    }
}

impl Shared {
    /// Gives the last snapshot at which any key has changed hands.
    async fn hand_over(
        &self,
        table: TableId,
        HandOver { keys, to, within }: HandOver,
        lead_micros: i64,
    ) -> Result<Option<Snapshot>> {
        let mut last = None;
        for keys in keys.chunks(KEYS_IN_A_COMMAND) {
            let some = HandOver { keys: keys.to_vec(), to, within };
            last = self.ledger.hand_over(table, some, lead_micros).await?.or(last);
        }
        Ok(last)
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_model::RowKeys;

    use super::*;

    const MINUTE: i64 = 60_000_000;

    /// The visit of a batch whose rows are each a key and a minute. The keys from 100 on are away.
    fn visit(rows: impl IntoIterator<Item = (u64, i64)>) -> Option<Visit> {
        let (fingerprints, times): (Vec<_>, Vec<_>) =
            rows.into_iter().map(|(key, minute)| (KeyFingerprint(key), minute * MINUTE)).unzip();
        let away = (0..fingerprints.len() as u32).filter(|&it| fingerprints[it as usize].0 >= 100);
        let away = Vec::from_iter(away);
        let rows = RowKeys { fingerprints, times: times.into() };
        Visit::among(&BatchKeys { rows, series: Vec::new() }, &away)
    }

    fn round(keys: std::ops::Range<u64>, minute: i64) -> impl Iterator<Item = (u64, i64)> {
        keys.map(move |key| (key, minute))
    }

    #[test]
    fn a_visitor_is_read_in_the_last_round() {
        let with = |rows: &[_]| visit(round(0..20, 8).chain(round(0..20, 9)).chain(rows.to_vec()));
        assert!(with(&[(100, 9)]).unwrap().after(None).1.is_some());
        assert!(with(&[(100, 8)]).is_none(), "it is a correction, or the meter has left again");
        let own_clocks = (0..20).map(|key| (key, key as i64)).chain([(100, -1), (101, -30)]);
        assert_eq!(visit(own_clocks).unwrap().visitors, [(KeyFingerprint(100), -MINUTE)]);
    }

    #[test]
    fn many_visitors_are_handed_over_once_they_return_with_later_times() {
        let second = |keys, minute| {
            let (stay, within) = visit(round(100..200, 0)).unwrap().after(None);
            assert_eq!(within, None);
            visit(round(keys, minute)).unwrap().after(Some(stay)).1
        };
        assert_eq!(second(101..200, 15), Some(30 * MINUTE + LIVE_MICROS + LEAD_MICROS));
        assert_eq!(second(100..200, 0), None, "the same readings are corrected again");
        assert_eq!(second(110..300, 15), None, "an editor has come to other meters");
    }
}
