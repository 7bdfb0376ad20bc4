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

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{PartitionId, RetentionWatermark, Snapshot, TimeSpan};

/// The owners of a series key, each for a range of times. Nearly every key has just one, for all times.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Owners {
    first: PartitionId,
    #[serde(serialize_with = "store", deserialize_with = "load")]
    details: Option<Box<Details>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Details {
    /// The later owners, each with the first of its times, in order.
    hand_overs: Vec<(i64, PartitionId)>,
    reserved_through: Option<i64>,
    doubted_at: Option<Snapshot>,
    #[serde(skip)]
    bounds: Option<TimeSpan>,
}

/// How details are stored. By position, the first two are the `Option` of version 11.
#[derive(Serialize, Deserialize)]
enum Stored<D> {
    Nothing,
    Details(D),
    DetailsAndBounds(D, TimeSpan),
}

fn store<S: Serializer>(details: &Option<Box<Details>>, out: S) -> Result<S::Ok, S::Error> {
    let stored = |details| match details {
        &Details { bounds: Some(bounds), .. } => Stored::DetailsAndBounds(details, bounds),
        _ => Stored::Details(details),
    };
    details.as_deref().map_or(Stored::Nothing, stored).serialize(out)
}

fn load<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Box<Details>>, D::Error> {
    Ok(match Stored::<Details>::deserialize(input)? {
        Stored::Nothing => None,
        Stored::Details(details) => Some(details.into()),
        Stored::DetailsAndBounds(details, it) => {
            Some(Details { bounds: Some(it), ..details }.into())
        }
    })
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

    /// The same for a row that is to be saved, unless that takes a claim first. A row `is_ahead` if its time
    /// must be reserved.
    pub fn of_new_row(&self, time: i64, is_ahead: bool) -> Option<PartitionId> {
        let is_reserved = !is_ahead || Some(time) <= self.reserved_through();
        let TimeSpan { first, last } = self.claimed();
        let is_claimed = (first..=last).contains(&time) && self.doubted_at().is_none();
        (is_reserved && is_claimed).then(|| self.at(time))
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

    /// The times that have been claimed, which are nearly always all. The key has no row at any other, and
    /// whoever brings the first takes all the times on that side.
    pub fn claimed(&self) -> TimeSpan {
        self.details.as_ref().and_then(|details| details.bounds).unwrap_or(TimeSpan::ALL)
    }

    /// One partition, which has [claimed](Self::claimed) only some times.
    pub fn only_during(partition: PartitionId, times: TimeSpan) -> Self {
        Self::only(partition).bounded(times)
    }

    /// The owners after a partition has taken the unclaimed times on each side that some times reach into.
    pub fn extended(self, times: TimeSpan, to: PartitionId) -> Self {
        let (mut claimed, mut tenures) = (self.claimed(), Vec::from_iter(self.tenures()));
        if times.first < claimed.first {
            tenures[0].0 = std::mem::replace(&mut claimed.first, i64::MIN);
            tenures.insert(0, (i64::MIN, to));
        }
        if claimed.last < times.last {
            tenures.push((std::mem::replace(&mut claimed.last, i64::MAX) + 1, to));
        }
        tenures.dedup_by_key(|(_, owner)| *owner);
        let (_, first) = tenures.remove(0);
        Self { first, ..self }.amended(|details| details.hand_overs = tenures).bounded(claimed)
    }

    fn bounded(self, claimed: TimeSpan) -> Self {
        self.amended(|details| details.bounds = Some(claimed).filter(|&it| it != TimeSpan::ALL))
    }

    /// The same owners, who must keep the key through at least this time.
    #[inline]
    pub fn reserving(self, through: Option<i64>) -> Self {
        self.amended(|details| details.reserved_through = details.reserved_through.max(through))
    }

    /// The same owners with a [doubt](Self::doubted_at), or without.
    #[inline]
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

    /// The owners after a partition has taken some times, which must not begin with the least.
    pub fn handed_over_during(&self, times: TimeSpan, to: PartitionId) -> Self {
        let mut tenures = Vec::from_iter(self.tenures().filter(|it| it.0 < times.first));
        tenures.push((times.first, to));
        if let Some(after) = times.last.checked_add(1) {
            tenures.push((after, self.at(after)));
            tenures.extend(self.tenures().filter(|it| after < it.0));
        }
        tenures.dedup_by_key(|(_, owner)| *owner);
        let owners = Self::only(self.first).amended(|it| it.hand_overs = tenures.split_off(1));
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

    #[inline]
    fn amended(self, amend: impl FnOnce(&mut Details)) -> Self {
        let mut details = self.details.map_or_else(Details::default, |it| *it);
        amend(&mut details);
        Self { details: (details != Details::default()).then(|| details.into()), ..self }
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
    fn two_partitions_that_claim_their_own_times_agree_in_either_order() {
        let [until, from] =
            [(i64::MIN, 9), (10, i64::MAX)].map(|(first, last)| TimeSpan { first, last });
        let moved = Owners::only(A).handed_over(10, B, NONE);
        assert_eq!(Owners::only_during(A, until).extended(from, B), moved);
        assert_eq!(Owners::only_during(B, from).extended(until, A), moved);
        assert_eq!(Owners::only_during(A, until).extended(from, A), Owners::only(A));
        assert_eq!(moved.clone().extended(TimeSpan::ALL, PartitionId(3)), moved);
    }

    #[test]
    fn owners_are_stored_as_version_11_did_unless_they_have_bounds() {
        let doubted = Owners::only(A).doubted(Some(Snapshot(7)));
        let bounded = Owners::only_during(B, TimeSpan { first: 0, last: 1 });
        let all = [Owners::only(A), doubted, bounded];
        let bytes = crate::encoding::encode(&all).unwrap();
        assert_eq!(bytes[..8], [1, 0, 1, 1, 0, 0, 1, 7]);
        assert_eq!(crate::encoding::take::<[Owners; 3]>(&bytes).unwrap().0, all);
    }

    #[test]
    fn an_owner_whose_rows_have_all_expired_is_forgotten() {
        let moved = Owners::only(A).handed_over(10, B, NONE);
        let back = |watermark| moved.handed_over(20, A, RetentionWatermark(watermark));
        assert_eq!(back(9).tenures().count(), 3);
        assert_eq!(Vec::from_iter(back(10).tenures()), [(i64::MIN, B), (20, A)]);
    }
}
