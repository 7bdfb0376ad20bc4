//! What changes to a shard mean for a result that was computed from its rows.
//!
//! [`Effect::of`] is the only place that decides this. A gateway's results, partials and small sides
//! ask it about the changes in the ledger, and a worker's memos, rollups and key dictionaries about
//! those in its store. What they then do differs: a result is computed again, while a partial, a memo
//! and a rollup subtract the rows that have ceased to count.

use tallyfold_model::{KeySet, ShardChange, TimeSpan, ZoneMap};

use crate::region::Region;

/// How a result differs from what it would be after some changes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Effect {
    /// Whether it may lack rows of new batches, which can be folded into it.
    pub lacks_rows: bool,
    /// Where it may have rows that no longer count, or lack older ones that count again. A worker can
    /// read those rows. Rows without a time may lie within any of these.
    pub revised: Vec<ZoneMap>,
    /// The same where the rows cannot be read, so that those parts must be computed again.
    pub stale: Vec<ZoneMap>,
    /// Whether it must forget any values of removed rows that its estimates have kept.
    pub has_erasure: bool,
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
                ShardChange::Upsert(rows) if region.meets(&rows) => {
                    effect.lacks_rows = true;
                    effect.revised.push(rows);
                    continue;
                }
                ShardChange::Upsert(rows)
                | ShardChange::Retraction(rows)
                | ShardChange::Deletion(rows) => {
                    effect.revised.extend(region.meets(&rows).then_some(rows));
                    continue;
                }
                ShardChange::Erasure => {
                    effect.has_erasure = true;
                    continue;
                }
                // A batch expires only when all its times are below the watermark.
                ShardChange::Expiry(watermark) => {
                    let below = TimeSpan { last: watermark.0.saturating_sub(1), ..TimeSpan::ALL };
                    ZoneMap { times: Some(below), keys: KeySet::Any }
                }
                ShardChange::AnyRemoval | ShardChange::Loss => ZoneMap::EVERYTHING,
            };
            effect.stale.extend(region.meets(&removed).then_some(removed));
        }
        effect
    }

    /// Whether the result holds as it is.
    pub fn is_none(&self) -> bool {
        !self.lacks_rows && !self.has_stale_rows() && !self.has_erasure
    }

    /// Takes in the effect of other changes.
    pub fn include(&mut self, other: Self) {
        self.lacks_rows |= other.lacks_rows;
        self.revised.extend(other.revised);
        self.stale.extend(other.stale);
        self.has_erasure |= other.has_erasure;
    }

    /// The same for a result from which nothing is subtracted.
    pub fn without_subtraction(mut self) -> Self {
        self.stale.append(&mut self.revised);
        self
    }

    /// Whether folding in the new batches would not make the result right.
    pub fn has_stale_rows(&self) -> bool {
        !self.stale.is_empty() || !self.revised.is_empty()
    }

    /// Whether no part of the result can be kept.
    pub fn is_all_stale(&self) -> bool {
        self.stale.contains(&ZoneMap::EVERYTHING)
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_model::{
        ClusterKey, Generation, PrimaryKey, RetentionWatermark, Snapshot, TableSpec,
    };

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
        let appended = Effect { lacks_rows: true, ..Effect::default() };
        assert_eq!(effect, Effect { revised: vec![rows(3, 4)], ..appended.clone() });
        assert_eq!(Effect::of(changes, &window(5, 9)), appended);
    }

    #[test]
    fn under_a_key_a_change_reaches_as_far_as_versions_can_differ() {
        let district = |number| KeySet::Only([ClusterKey::Number(number)].into());
        let batch = ZoneMap { keys: district(1), ..rows(0, 9) };
        let (elsewhere, later) = (Region { keys: district(2), ..window(0, 9) }, window(10, 19));
        let (meter, cluster, time) = (0, 1, 2);
        for (columns, reaches) in [
            (vec![meter, cluster, time], [false, false]),
            (vec![meter, time], [true, false]),
            (vec![meter, cluster], [false, true]),
            (vec![meter], [true, true]),
        ] {
            let table = TableSpec {
                time_column: Some(time),
                cluster_by: Some(cluster),
                primary_key: Some(PrimaryKey { name: "key".into(), columns, version_column: None }),
                ..TableSpec::plain("readings", Vec::new())
            };
            for change in [ShardChange::Append, ShardChange::Retraction, ShardChange::Deletion] {
                let effect = |region| Effect::of([change(batch.clone()).in_table(&table)], region);
                assert_eq!([&elsewhere, &later].map(|it| effect(it).has_stale_rows()), reaches);
            }
        }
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
