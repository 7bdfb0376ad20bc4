//! Which partitions hold the rows of one series key.
//!
//! All versions of a reading must meet in one partition, so a key belongs to the partition that has
//! *claimed* it. Another may take it over from a time at which it has no row yet:
//!
//! ```text
//! times   ──────────── partition 3 ───────────│──────── partition 7 ────────▶
//!                                         hand-over
//! ```
//!
//! So a stored row never changes its owner, and the newest [`Owners`] are right for every snapshot.

use serde::{Deserialize, Serialize};

use crate::{PartitionId, RetentionWatermark, Snapshot, TimeSpan};

/// The owners of a series key, each for a range of times. Nearly every key has just one, for all times.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Owners {
    first: PartitionId,
    details: Option<Box<Details>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Details {
    /// The later owners, each with the first of its times, in order.
    hand_overs: Vec<(i64, PartitionId)>,
    reserved_through: Option<i64>,
    doubted_at: Option<Snapshot>,
}

impl Owners {
    /// One partition, for all times.
    pub fn only(partition: PartitionId) -> Self {
        Self { first: partition, details: None }
    }

    /// The partition, if there is [only](Self::only) one and nothing else is known of the key.
    pub fn sole(&self) -> Option<PartitionId> {
        self.details.is_none().then_some(self.first)
    }

    /// Each owner with the first of its times, in order. A partition may come more than once.
    pub fn tenures(&self) -> impl DoubleEndedIterator<Item = (i64, PartitionId)> {
        let later = self.details.iter().flat_map(|details| &details.hand_overs);
        [(i64::MIN, self.first)].into_iter().chain(later.copied())
    }

    /// The owner of the latest times, with the first of them.
    pub fn last(&self) -> (i64, PartitionId) {
        self.tenures().next_back().expect("a key has an owner")
    }

    /// The owner of a row with this time.
    pub fn at(&self, time: i64) -> PartitionId {
        self.tenures().rfind(|&(from, _)| from <= time).map_or(self.first, |(_, owner)| owner)
    }

    /// The partitions that may have a row within some times. One may come more than once.
    pub fn during(&self, times: TimeSpan) -> impl Iterator<Item = PartitionId> {
        let later =
            self.tenures().filter(move |&(from, _)| times.first < from && from <= times.last);
        [self.at(times.first)].into_iter().chain(later.map(|(_, owner)| owner))
    }

    /// The time through which the key may have rows that are ahead of the rest of its shard's, as
    /// those of a meter with a wrong clock are.
    pub fn reserved_through(&self) -> Option<i64> {
        self.details.as_ref()?.reserved_through
    }

    /// The snapshot at which the key was found to have no row left in some owner. Whoever has a new
    /// row for it must claim it again, or else that owner vacates it.
    pub fn doubted_at(&self) -> Option<Snapshot> {
        self.details.as_ref()?.doubted_at
    }

    /// The same owners, who must keep the key through at least this time.
    pub fn reserving(self, through: Option<i64>) -> Self {
        self.amended(|details| details.reserved_through = details.reserved_through.max(through))
    }

    /// The same owners with a [doubt](Self::doubted_at), or without.
    pub fn doubted(self, at: Option<Snapshot>) -> Self {
        self.amended(|details| details.doubted_at = at)
    }

    /// The owners after a hand-over from a time, which must be later than any reserved one and than
    /// the last hand-over. Owners whose times are all below the watermark are forgotten.
    pub fn handed_over(&self, from: i64, to: PartitionId, watermark: RetentionWatermark) -> Self {
        let retained = self.tenures().filter(|&(from, _)| watermark.0 < from);
        let hand_overs = retained.chain([(from, to)]).collect();
        let owners = Self::only(self.at(watermark.0)).amended(|it| it.hand_overs = hand_overs);
        // If the new owner vacates the key, the old one has the reserved times again.
        owners.reserving(self.reserved_through())
    }

    /// The owners that are left without a partition, whose times go to their neighbours.
    pub fn without(&self, partition: PartitionId) -> Option<Self> {
        let mut others = Vec::from_iter(self.tenures().filter(|&(_, owner)| owner != partition));
        others.dedup_by_key(|(_, owner)| *owner);
        let (&(_, first), later) = others.split_first()?;
        let owners = Self::only(first).amended(|details| details.hand_overs = later.to_vec());
        Some(owners.reserving(self.reserved_through()))
    }

    fn amended(self, amend: impl FnOnce(&mut Details)) -> Self {
        let mut details = self.details.unwrap_or_default();
        amend(&mut details);
        Self { details: (*details != Details::default()).then_some(details), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONE: RetentionWatermark = RetentionWatermark::NONE;
    const A: PartitionId = PartitionId(1);
    const B: PartitionId = PartitionId(2);

    #[test]
    fn each_time_has_one_owner() {
        let owners = Owners::only(A).handed_over(10, B, NONE).handed_over(20, A, NONE);
        assert_eq!([i64::MIN, 9, 10, 19, 20].map(|time| owners.at(time)), [A, A, B, B, A]);
        let during = |first, last| Vec::from_iter(owners.during(TimeSpan { first, last }));
        assert_eq!([during(0, 9), during(9, 10), during(10, 19)], [vec![A], vec![A, B], vec![B]]);
        assert_eq!(owners.without(B), Some(Owners::only(A)));
        assert_eq!(owners.without(A), Some(Owners::only(B)));
        assert_eq!(Owners::only(A).without(A), None);
    }

    #[test]
    fn an_owner_whose_rows_have_all_expired_is_forgotten() {
        let moved = Owners::only(A).handed_over(10, B, NONE);
        let back = |watermark| moved.handed_over(20, A, RetentionWatermark(watermark));
        assert_eq!(back(9).tenures().count(), 3);
        assert_eq!(Vec::from_iter(back(10).tenures()), [(i64::MIN, B), (20, A)]);
    }
}
