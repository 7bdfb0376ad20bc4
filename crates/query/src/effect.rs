//! What changes to a shard mean for a result that was computed from its rows.
//!
//! [`Effect::of`] is the only place that decides this. A gateway's results, partials and small sides
//! ask it about the changes in the ledger, and a worker's memos, rollups and key dictionaries about
//! those in its store. What they then do differs: a partial begins again, and a rollup folds only the
//! buckets that are stale.

use tallyfold_model::{KeySet, ShardChange, TimeSpan, ZoneMap};

use crate::region::Region;

/// How a result differs from what it would be after some changes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Effect {
    /// Whether it may lack rows of new batches, which can be folded into it.
    pub lacks_rows: bool,
    /// Where it may have rows that no longer count. Nothing is subtracted from a state, so those
    /// parts must be computed again. Rows without a time may lie within any of these.
    pub stale: Vec<ZoneMap>,
}

impl Effect {
    /// The effect of some changes on a result that depends only on the rows in a region.
    pub fn of(changes: impl IntoIterator<Item = ShardChange>, region: &Region) -> Self {
        let mut effect = Self::default();
        for change in changes {
            let removed = match change {
                ShardChange::Append(rows) => {
                    effect.lacks_rows |= region.meets(&rows);
                    continue;
                }
                ShardChange::Retraction(rows) | ShardChange::Deletion(rows) => rows,
                // A batch expires only when all its times are below the watermark.
                ShardChange::Expiry(watermark) => {
                    let below = TimeSpan { last: watermark.0.saturating_sub(1), ..TimeSpan::ALL };
                    ZoneMap { times: Some(below), keys: KeySet::Any }
                }
                ShardChange::Loss => ZoneMap::EVERYTHING,
            };
            effect.stale.extend(region.meets(&removed).then_some(removed));
        }
        effect
    }

    /// Whether the result holds as it is.
    pub fn is_none(&self) -> bool {
        !self.lacks_rows && !self.has_stale_rows()
    }

    /// Whether folding in the new batches would not make the result right.
    pub fn has_stale_rows(&self) -> bool {
        !self.stale.is_empty()
    }

    /// Whether no part of the result can be kept.
    pub fn is_all_stale(&self) -> bool {
        self.stale.contains(&ZoneMap::EVERYTHING)
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_model::{ClusterKey, Generation, RetentionWatermark, Snapshot};

    use super::*;

    fn rows(first: i64, last: i64) -> ZoneMap {
        ZoneMap { times: Some(TimeSpan { first, last }), keys: KeySet::Any }
    }

    fn window(first: i64, last: i64) -> Region {
        Region::ALL.during(TimeSpan { first, last })
    }

    #[test]
    fn only_changes_within_the_region_have_an_effect() {
        for change in [ShardChange::Append, ShardChange::Retraction, ShardChange::Deletion] {
            assert!(Effect::of([change(rows(0, 9))], &window(10, 19)).is_none());
            assert!(!Effect::of([change(rows(0, 10))], &window(10, 19)).is_none());
            let nulls = Region { keys: KeySet::Only([ClusterKey::Null].into()), ..Region::ALL };
            let others = ZoneMap { keys: KeySet::Only([].into()), ..rows(0, 9) };
            assert!(Effect::of([change(others)], &nulls).is_none());
        }
    }

    #[test]
    fn an_append_leaves_nothing_stale_and_a_removal_only_its_own_rows() {
        let changes = [ShardChange::Append(rows(0, 9)), ShardChange::Deletion(rows(3, 4))];
        let effect = Effect::of(changes.clone(), &Region::ALL);
        assert_eq!(effect, Effect { lacks_rows: true, stale: vec![rows(3, 4)] });
        assert_eq!(Effect::of(changes, &window(5, 9)), Effect { lacks_rows: true, stale: vec![] });
    }

    #[test]
    fn an_expiry_spares_the_times_from_its_watermark_on_and_a_loss_spares_nothing() {
        let before = Generation::default();
        let expired = Generation { watermark: RetentionWatermark(10), ..before };
        let lost = Generation { last_loss: Some(Snapshot(7)), ..before };
        assert!(Effect::of(before.changes_to(before), &Region::ALL).is_none());
        for (one, other) in [(before, expired), (expired, before)] {
            assert!(Effect::of(one.changes_to(other), &window(10, 19)).is_none());
            assert!(Effect::of(one.changes_to(other), &window(9, 19)).has_stale_rows());
            assert!(!Effect::of(one.changes_to(other), &Region::ALL).is_all_stale());
        }
        assert!(Effect::of(before.changes_to(lost), &window(10, 19)).is_all_stale());
    }
}
