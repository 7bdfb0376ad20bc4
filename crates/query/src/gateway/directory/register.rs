//! Which partitions hold which values of one column.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use tallyfold_model::{PartitionId, Snapshot};

use crate::{
    fingerprint::SAMPLED_ONE_IN,
    tuning::directory::{FEW_STRAYS, MOST_VALUES, STALE_AT_ONE_IN},
};

/// Fingerprints are only ever added, so a value that is a stray stays one.
#[derive(Default)]
pub struct Register {
    values: RoaringBitmap,
    strays: RoaringBitmap,
    /// Whether it is told only of a sample of the values, to find out if all are worth telling.
    pub is_trial: bool,
    holders: BTreeMap<PartitionId, Holder>,
}

#[derive(Default)]
struct Holder {
    registered: Snapshot,
    values: RoaringBitmap,
    /// Those of its values that another partition holds too, in the order they were found.
    strays: Vec<u32>,
    /// How many of its values it no longer held at its last directory refresh.
    expired: u64,
}

impl Register {
    pub fn trial() -> Self {
        Self { is_trial: true, ..Self::default() }
    }

    /// Takes in values that a partition holds, which with the earlier ones are all that it held at
    /// a snapshot. Told twice, or told of more than that, it is none the worse.
    pub fn note(&mut self, partition: PartitionId, through: Snapshot, values: RoaringBitmap) {
        let holder = self.holders.entry(partition).or_default();
        let new = values - &holder.values;
        let shared = &new & &self.values;
        holder.registered = holder.registered.max(through);
        holder.strays.extend(&shared);

        let first_shared = shared - &self.strays;
        for other in self.holders.values_mut().filter(|_| !first_shared.is_empty()) {
            other.strays.extend(&other.values & &first_shared);
        }
        self.holders.entry(partition).or_default().values |= &new;
        self.strays |= first_shared;
        self.values |= new;
    }

    /// The snapshot through which all of a partition's values are here.
    pub fn registered(&self, partition: PartitionId) -> Snapshot {
        self.holders.get(&partition).map_or(Snapshot::EMPTY, |holder| holder.registered)
    }

    /// Takes in how many values a partition holds, just after it has told of the new ones.
    pub fn note_held(&mut self, partition: PartitionId, held: u64) {
        let holder = self.holders.entry(partition).or_default();
        holder.expired = holder.values.len().saturating_sub(held);
    }

    /// Whether so many values have expired that it pays to take the directory refresh anew.
    pub fn is_stale(&self) -> bool {
        let expired: u64 = self.holders.values().map(|holder| holder.expired).sum();
        expired > FEW_STRAYS && expired * STALE_AT_ONE_IN >= self.values.len()
    }

    /// Whether a partition has registered just so many values, through just this snapshot.
    pub fn has(&self, partition: PartitionId, registered: Snapshot, count: u64) -> bool {
        let holder = self.holders.get(&partition);
        holder.is_some_and(|it| it.registered == registered && it.values.len() == count)
    }

    pub fn partitions(&self) -> Vec<PartitionId> {
        self.holders.keys().copied().collect()
    }

    /// # Panics
    /// Unless it is one of [`Self::partitions`].
    pub fn values(&self, partition: PartitionId) -> &RoaringBitmap {
        &self.holders[&partition].values
    }

    pub fn holds(&self, partition: PartitionId, fingerprint: u32) -> bool {
        self.holders.get(&partition).is_some_and(|holder| holder.values.contains(fingerprint))
    }

    pub fn strays(&self, partition: PartitionId) -> &[u32] {
        self.holders.get(&partition).map_or(&[], |holder| &holder.strays)
    }

    /// How many values there are, and how many of them are strays.
    pub fn counts(&self) -> (u64, u64) {
        (self.values.len(), self.strays.len())
    }

    /// Where most values stray, a directory proves little and costs much.
    pub fn is_worthwhile(&self) -> bool {
        let weight = if self.is_trial { SAMPLED_ONE_IN } else { 1 };
        let (values, strays) = (self.values.len() * weight, self.strays.len() * weight);
        values <= MOST_VALUES && strays <= FEW_STRAYS.max(values / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_in_two_partitions_is_a_stray_of_both_and_is_listed_once() {
        let mut register = Register::default();
        let mut note = |partition, values: &[u32]| {
            register.note(PartitionId(partition), Snapshot(1), values.iter().copied().collect());
        };
        note(0, &[1, 2, 3]);
        note(0, &[3, 4]);
        note(1, &[3, 5]);
        note(1, &[3, 5]);
        note(2, &[3, 1, 6]);
        let strays = [0, 1, 2].map(|partition| register.strays(PartitionId(partition)));
        assert_eq!(strays, [&[3, 1][..], &[3], &[1, 3]]);
    }
}
