//! Homes for any number of producers, with no state for each.
//!
//! The producers of one `cluster_by` value that enter in one area are a *pool*. A pool's range of
//! producer hashes is cut into *slots*, and each slot has a partition:
//!
//! ```text
//! district 0   ├── partition 3 ──┼── partition 5 ──┼─ partition 6 ─┤
//! district 1   ├────────────────── partition 6 ────────────────────┤
//!              0                hash of the producer             2^32
//! ```

use std::{collections::BTreeMap, sync::Arc};

use rpds::RedBlackTreeMapSync as SharedMap;
use serde::{Deserialize, Serialize};
use tallyfold_model::{PartitionId, Space};

use super::{
    Stream, Value,
    areas::{Area, Areas, Origin},
    loads::Loads,
    sample::Forecast,
};

/// Values share a pool if so many bits of their hashes are equal, which bounds the number of pools.
const BUCKET_BITS: u32 = 12;
/// Beyond so many slots in a table, none is cut any more.
const MOST_SLOTS: usize = 1 << 16;
const HASHES: f64 = (1u64 << 32) as f64;
/// In means: a partition is filled to one, or to this if the rest of a pool then fits.
const FILLED_TO_KEEP_WHOLE: f64 = 1.1;
/// In means: a smaller gap in a partition is not worth a further slot.
const SMALLEST_CUT: f64 = 0.1;
/// A pool with a rough forecast gets partitions enough for so many times its share.
const ROUGH_MARGIN: f64 = 2.0;

/// Stands for a value, and for all that share its pool. 0 is for batches without one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bucket(u16);

impl Bucket {
    pub fn of(value: Option<Value>) -> Self {
        Self(value.map_or(0, |value| 1 + (value % (1 << BUCKET_BITS)) as u16))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PoolId {
    pub area: Area,
    pub bucket: Bucket,
}

impl PoolId {
    pub fn of(origin: Origin, bucket: Bucket) -> Self {
        Self { area: origin.site.unwrap_or(origin.region), bucket }
    }
}

/// A slot's pool, and the first of its hashes. It ends where the next begins.
type SlotId = (PoolId, u32);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Slot {
    partition: PartitionId,
    /// Its rows since the last review.
    new_rows: u64,
    /// Whether it had any in the period before.
    was_in_use: bool,
    /// A Boyer-Moore vote: this stream has sent at least so many of the new rows.
    heaviest: Option<(Stream, u64)>,
}

impl Slot {
    fn new(partition: PartitionId) -> Self {
        Self { partition, new_rows: 0, was_in_use: true, heaviest: None }
    }

    fn count(&mut self, stream: Stream, rows: u64) {
        self.new_rows += rows;
        self.heaviest = Some(match self.heaviest.unwrap_or((stream, 0)) {
            (leader, lead) if leader == stream => (leader, lead + rows),
            (leader, lead) if lead > rows => (leader, lead - rows),
            (_, lead) => (stream, rows - lead),
        });
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pools {
    slots: SharedMap<SlotId, Slot>,
    /// The part of its region's pooled rows that each partition is expected to get.
    shares: Arc<Loads>,
}

impl Pools {
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// A region's pool stays in use when the region gains a fourth site, so that nobody moves then.
    pub fn find(&self, origin: Origin, bucket: Bucket, producer: u64) -> Option<PartitionId> {
        let mut areas = origin.site.into_iter().chain([origin.region]);
        areas.find_map(|area| self.slot_of(PoolId { area, bucket }, producer)).map(|it| it.1)
    }

    fn slot_of(&self, pool: PoolId, producer: u64) -> Option<(SlotId, PartitionId)> {
        let (&id, slot) = self.slots.range((pool, 0)..=(pool, producer as u32)).next_back()?;
        Some((id, slot.partition))
    }

    /// Lays out a pool's slots, on as few partitions as have space for it.
    pub fn open(&mut self, areas: &Areas, origin: Origin, pool: PoolId, forecast: Forecast) {
        let region = &areas.regions[&origin.region];
        let shares = Arc::make_mut(&mut self.shares);
        let mean = shares.mean(region).max(1.0 / region.len() as f64);
        let (share, even_cuts) = match forecast {
            Forecast::Sampled(share) => (share, None),
            Forecast::Rough(share) => {
                (share, Some(((ROUGH_MARGIN * share).min(1.0) * region.len() as f64).ceil()))
            }
        };
        // Pools that the sample has missed must take turns too.
        let share = share.max(0.5 / super::EARLY_STREAMS as f64);
        let mut unused = region.clone();
        let mut near = areas.near(origin.site).to_vec();
        let mut laid = 0.0;
        while let Some(partition) = shares.emptiest_of(&near, mean, &unused) {
            unused.retain(|&it| it != partition);
            near.retain(|&it| it != partition);
            self.slots.insert_mut((pool, (laid / share * HASHES) as u32), Slot::new(partition));
            let (rest, load) = (share - laid, shares.of(partition));
            let (cut, slack) = match even_cuts {
                Some(cuts) => (share / cuts, share / cuts / 2.0),
                None => {
                    ((mean - load).max(SMALLEST_CUT * mean), (FILLED_TO_KEEP_WHOLE - 1.0) * mean)
                }
            };
            if rest <= cut + slack || unused.is_empty() || self.slots.size() >= MOST_SLOTS {
                return shares.add(partition, rest);
            }
            shares.add(partition, cut);
            laid += cut;
        }
    }

    /// Counts a batch for its producer's slot in one of some pools, and says whether there is any.
    /// Of several, it is taken to be the one that has the partition where the batch went.
    pub fn count(
        &mut self,
        pools: impl Iterator<Item = PoolId>,
        stream: Stream,
        went_to: PartitionId,
        rows: u32,
    ) -> bool {
        let slots = pools.filter_map(|pool| self.slot_of(pool, stream.producer));
        let likeliest = slots.min_by_key(|&(_, partition)| partition != went_to);
        let slot = likeliest.and_then(|(id, _)| self.slots.get_mut(&id));
        slot.map(|slot| slot.count(stream, rows.into())).is_some()
    }

    /// Each slot's partition, and its rows since the last review.
    pub fn new_rows(&self) -> impl Iterator<Item = (PartitionId, f64)> {
        self.slots.values().map(|slot| (slot.partition, slot.new_rows as f64))
    }

    /// Takes out the streams that have sent so many rows, each with its partition and those rows.
    pub fn take_heavy(
        &mut self,
        fewest_rows: impl Fn(PartitionId) -> f64,
    ) -> Vec<(Stream, PartitionId, f64)> {
        let mut heavy = Vec::new();
        for (&id, slot) in &self.slots.clone() {
            if let Some((stream, rows)) = slot.heaviest
                && rows as f64 >= fewest_rows(slot.partition)
            {
                heavy.push((stream, slot.partition, rows as f64));
                self.slots.insert_mut(id, Slot { new_rows: slot.new_rows - rows, ..*slot });
            }
        }
        heavy
    }

    /// Moves ranges of hashes out of partitions until each is down to its goal. The heaviest pools go
    /// first, since these are split already or have to be. A load is the rows in one of so many `rounds`.
    pub fn shed(
        &mut self,
        areas: &Areas,
        loads: &mut Loads,
        goals: &BTreeMap<PartitionId, f64>,
        rounds: f64,
    ) {
        let mut pool_rows = BTreeMap::<PoolId, u64>::new();
        self.slots
            .iter()
            .for_each(|(id, slot)| *pool_rows.entry(id.0).or_default() += slot.new_rows);
        let slots = self.slots.clone();
        let mut slots =
            Vec::from_iter(slots.iter().filter(|(_, it)| goals.contains_key(&it.partition)));
        slots.sort_by_key(|(id, _)| std::cmp::Reverse(pool_rows[&id.0]));
        for (&id, slot) in slots {
            let weight = slot.new_rows as f64 / rounds;
            self.shed_slot(areas, loads, id, weight, goals[&slot.partition]);
        }
    }

    fn shed_slot(&mut self, areas: &Areas, loads: &mut Loads, id: SlotId, weight: f64, goal: f64) {
        let ((pool, first), from) = (id, self.slots[&id].partition);
        let origin = areas.origin_beside(from, Some(pool.area));
        let region = &areas.regions[&origin.region];
        let mean = areas.mean(loads, origin.region);
        let next = self.slots.range(id..=(pool, u32::MAX)).nth(1);
        let hashes = next.map_or(HASHES, |(next, _)| next.1.into()) - f64::from(first);
        let mut left = weight;
        while left > 0.0 && loads.of(from) > goal {
            let near = areas.near(origin.site);
            let Some(to) = loads.emptiest_of(near, (1.0 - SMALLEST_CUT) * mean, region) else {
                return;
            };
            let (excess, space) = (loads.of(from) - goal, mean - loads.of(to));
            let moved = left.min(excess).min(space);
            let cut = first.saturating_add((hashes * (left - moved) / weight) as u32);
            let may_cut = self.slots.size() < MOST_SLOTS && !self.slots.contains_key(&(pool, cut));
            if space < SMALLEST_CUT * mean || cut != first && !may_cut {
                return;
            }
            self.slots.insert_mut((pool, cut), Slot { new_rows: 1, ..Slot::new(to) });
            loads.add(from, -moved);
            loads.add(to, moved);
            left = if moved < excess { left - moved } else { 0.0 };
        }
    }

    /// Deals the slots of a region's full partitions to others. What each weighs is known only at the end of a
    /// period, so they count as equal, and the next review mends that.
    pub fn vacate(&mut self, areas: &Areas, region: Area) {
        let shares = Arc::make_mut(&mut self.shares);
        for &(from, _) in areas.cramped(region).iter().filter(|(_, space)| *space == Space::Full) {
            let own = self.slots.iter().filter(|(_, slot)| slot.partition == from);
            let own = Vec::from_iter(own.map(|(&id, _)| id));
            let (share, mean) = (shares.of(from) / own.len() as f64, areas.mean(shares, region));
            for id in own {
                let near = areas.near(areas.origin_beside(from, Some(id.0.area)).site);
                let Some(to) = shares.emptiest_of(near, mean, &areas.regions[&region]) else {
                    return;
                };
                self.slots.insert_mut(id, Slot { partition: to, ..self.slots[&id] });
                shares.add(from, -share);
                shares.add(to, share);
            }
        }
    }

    /// Ends a review, after which the pools put these loads on the partitions.
    pub fn begin_period(&mut self, areas: &Areas, loads: &Loads) {
        if self.is_empty() {
            return;
        }
        let mut shares = Loads::default();
        for region in areas.regions.values() {
            // Pools that have yet to be opened will get the remaining share.
            let (opened, total) = (self.shares.sum(region).min(1.0), loads.sum(region));
            let share =
                |it| if total > 0.0 { loads.of(it) * opened / total } else { self.shares.of(it) };
            region.iter().for_each(|&partition| shares.add(partition, share(partition)));
        }
        self.shares = Arc::new(shares);

        let renewed =
            |slot: &Slot| Slot { was_in_use: slot.new_rows > 0, ..Slot::new(slot.partition) };
        let mut slots = Vec::from_iter(self.slots.iter().map(|(&id, slot)| (id, renewed(slot))));
        slots.dedup_by_key(|((pool, _), slot)| (*pool, slot.partition, slot.was_in_use));
        self.slots = slots.into_iter().collect();
    }

    /// Forgets all whole hashes of values, and the pools that fail a test. That is told whether the pool
    /// has had rows lately.
    pub fn retain(&mut self, is_kept: impl Fn(PoolId, bool) -> bool) {
        let all = self.slots.iter().map(|(&id, slot)| (id, Slot { heaviest: None, ..*slot }));
        let all = Vec::from_iter(all);
        let is_in_use = |(_, slot): &(_, Slot)| slot.was_in_use || slot.new_rows > 0;
        let pools = all.chunk_by(|((one, _), _), ((other, _), _)| one == other);
        let kept = pools.filter(|slots| is_kept(slots[0].0.0, slots.iter().any(is_in_use)));
        self.slots = kept.flatten().copied().collect();
    }
}
