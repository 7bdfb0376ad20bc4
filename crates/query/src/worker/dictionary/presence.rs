//! Which keys a shard holds, since which snapshot, and until which retention watermark.
//!
//! A gateway's key directory has every key that the shard held at some snapshot. A worker may say
//! that it has nothing new only if each of its keys has a *witness*: a batch from no later than that
//! snapshot which has not expired. An expired one will not do, because the directory may have been
//! filled by a replica that never saw it.
//!
//! So keys are recorded in *slots*, one for each step that the watermark will take. A row goes in
//! the slot of the highest watermark that its batch is sure to outlast. When the watermark rises,
//! the slots below it are dropped whole, and a key that is in no other slot has expired. Only the
//! few batches that straddle the new watermark must be read again. Keys that were numbered together
//! form runs, so a slot is usually a few bytes.
//!
//! A removed row stays a witness until it is erased, since earlier snapshots can be read until then.
//! The slots that an erasure touches are filled again from their rows.

use std::{collections::BTreeMap, ops::RangeInclusive};

use roaring::{MultiOps, RoaringBitmap};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Result, RetentionWatermark, Snapshot};

/// A slot with more sightings than this merges two of them.
const MOST_SIGHTINGS: usize = 32;
/// About what a bitmap takes in memory besides its contents.
const BITMAP_OVERHEAD_BYTES: usize = 96;

/// What one scan has found.
#[derive(Default)]
pub struct Seen {
    /// The keys of each slot.
    pub slots: BTreeMap<RetentionWatermark, RoaringBitmap>,
    /// Whether a row had no time. Its batch may expire at any watermark.
    pub has_untimed_rows: bool,
}

impl Seen {
    pub fn absorb(&mut self, other: Self) {
        for (watermark, keys) in other.slots {
            *self.slots.entry(watermark).or_default() |= keys;
        }
        self.has_untimed_rows |= other.has_untimed_rows;
    }

    pub fn heap_bytes(&self) -> usize {
        self.slots.values().map(heap_bytes).sum()
    }
}

/// The keys of a shard's batches through some snapshot, under some watermark.
#[derive(Default)]
pub struct Presence {
    pub through: Snapshot,
    pub watermark: RetentionWatermark,
    pub has_untimed_rows: bool,
    slots: BTreeMap<RetentionWatermark, Slot>,
    /// The keys of all slots.
    held: RoaringBitmap,
    /// Every key that is held has a witness from no later than this.
    last_arrival: Snapshot,
}

#[derive(Default)]
struct Slot {
    /// An estimate, since a scan does not count the rows of each slot.
    rows: u64,
    /// Disjoint sets of keys, oldest first, each with a snapshot by which they had arrived.
    sightings: Vec<(Snapshot, RoaringBitmap)>,
}

impl Slot {
    fn add(&mut self, through: Snapshot, mut keys: RoaringBitmap) {
        self.sightings.iter().for_each(|(_, known)| keys -= known);
        if keys.is_empty() {
            return;
        }
        keys.optimize();
        let place = self.sightings.partition_point(|(snapshot, _)| *snapshot <= through);
        self.sightings.insert(place, (through, keys));
        if self.sightings.len() > MOST_SIGHTINGS {
            self.coarsen();
        }
    }

    /// Merges a sighting into the next. Its keys then seem newer than they are, and may be sent to
    /// a directory twice, so the one is chosen that moves the fewest keys the least far.
    fn coarsen(&mut self) {
        let cost = |&at: &usize| {
            let (snapshot, keys) = &self.sightings[at];
            keys.len().saturating_mul(self.sightings[at + 1].0.0 - snapshot.0)
        };
        if let Some(at) = (0..self.sightings.len() - 1).min_by_key(cost) {
            let (_, keys) = self.sightings.remove(at);
            self.sightings[at].1 |= keys;
        }
    }
}

impl Presence {
    pub fn held(&self) -> &RoaringBitmap {
        &self.held
    }

    pub fn rows(&self) -> u64 {
        self.slots.values().map(|slot| slot.rows).sum()
    }

    pub fn heap_bytes(&self) -> usize {
        heap_bytes(&self.held) + self.sightings().map(|(_, keys)| heap_bytes(keys)).sum::<usize>()
    }

    /// Whether some key has no witness at this snapshot.
    pub fn grew_after(&self, snapshot: Snapshot) -> bool {
        self.last_arrival > snapshot
    }

    /// The keys that have no witness at this snapshot.
    pub fn arrived_after(&self, snapshot: Snapshot) -> RoaringBitmap {
        if !self.grew_after(snapshot) {
            return RoaringBitmap::new();
        }
        let earlier = self.sightings().filter(|(seen, _)| *seen <= snapshot);
        &self.held - earlier.map(|(_, keys)| keys).union()
    }

    /// Records the keys of the batches up to `through` that had not been read yet.
    pub fn extend(&mut self, through: Snapshot, seen: Seen, rows: u64) {
        let rows_each = rows.div_ceil(seen.slots.len().max(1) as u64);
        for (watermark, keys) in seen.slots {
            self.hold(through, &keys);
            let slot = self.slots.entry(watermark).or_default();
            slot.rows += rows_each;
            slot.add(through, keys);
        }
        self.through = through;
        self.has_untimed_rows |= seen.has_untimed_rows;
    }

    /// Forgets what has expired. `straddlers` must have all the rows up to `through` that are kept
    /// although their time is NULL or below the new watermark.
    pub fn raise(&mut self, watermark: RetentionWatermark, through: Snapshot, straddlers: Seen) {
        self.watermark = watermark;
        self.has_untimed_rows = false;
        self.slots = self.slots.split_off(&watermark);
        self.extend(through, straddlers, 0);
        self.recount();
    }

    /// Forgets the keys of some slots. `remaining` must have all the rows up to `through` that belong there.
    pub fn refill(
        &mut self,
        slots: RangeInclusive<RetentionWatermark>,
        through: Snapshot,
        remaining: Seen,
        rows: u64,
    ) {
        self.slots.retain(|watermark, _| !slots.contains(watermark));
        self.extend(through, remaining, rows);
        self.recount();
    }

    fn hold(&mut self, through: Snapshot, keys: &RoaringBitmap) {
        if !keys.is_subset(&self.held) {
            self.held |= keys;
            self.last_arrival = self.last_arrival.max(through);
        }
    }

    fn recount(&mut self) {
        let mut sightings = Vec::from_iter(self.sightings());
        sightings.sort_by_key(|(snapshot, _)| *snapshot);
        let mut counted = Self::default();
        sightings.into_iter().for_each(|(snapshot, keys)| counted.hold(*snapshot, keys));
        self.held = counted.held;
        self.last_arrival = counted.last_arrival;
    }

    fn sightings(&self) -> impl Iterator<Item = &(Snapshot, RoaringBitmap)> {
        self.slots.values().flat_map(|slot| &slot.sightings)
    }

    pub fn encode(&self) -> Result<Vec<u8>> {
        let mut out = Writer::new();
        out.varint(self.through.0);
        out.signed(self.watermark.0);
        out.u8(self.has_untimed_rows.into());
        out.varint(self.slots.len() as u64);
        for (watermark, slot) in &self.slots {
            out.signed(watermark.0);
            out.varint(slot.rows);
            out.varint(slot.sightings.len() as u64);
            for (snapshot, keys) in &slot.sightings {
                let mut bitmap = Vec::new();
                keys.serialize_into(&mut bitmap)?;
                out.varint(snapshot.0);
                out.bytes(&bitmap);
            }
        }
        Ok(out.into_bytes())
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let mut input = Reader::new(bytes);
        let mut presence = Self {
            through: Snapshot(input.varint()?),
            watermark: RetentionWatermark(input.signed()?),
            has_untimed_rows: input.u8()? != 0,
            ..Self::default()
        };
        for _ in 0..input.count()? {
            let slot = presence.slots.entry(RetentionWatermark(input.signed()?)).or_default();
            slot.rows = input.varint()?;
            for _ in 0..input.count()? {
                let snapshot = Snapshot(input.varint()?);
                slot.add(snapshot, RoaringBitmap::deserialize_from(input.bytes()?)?);
            }
        }
        input.finish()?;
        presence.recount();
        Ok(presence)
    }
}

fn heap_bytes(keys: &RoaringBitmap) -> usize {
    BITMAP_OVERHEAD_BYTES + keys.serialized_size()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seen(watermark: i64, keys: impl IntoIterator<Item = u32>) -> Seen {
        let slots = [(RetentionWatermark(watermark), keys.into_iter().collect())].into();
        Seen { slots, has_untimed_rows: false }
    }

    #[test]
    fn a_key_whose_first_batch_has_expired_is_as_new_as_its_next() {
        let mut presence = Presence::default();
        presence.extend(Snapshot(1), seen(10, [1, 2, 3]), 1);
        presence.extend(Snapshot(2), seen(20, [2]), 1);
        assert!(!presence.grew_after(Snapshot(1)));

        presence.raise(RetentionWatermark(20), Snapshot(3), seen(20, [3]));
        for presence in [&Presence::decode(&presence.encode().unwrap()).unwrap(), &presence] {
            assert_eq!(presence.held(), &[2, 3].into());
            assert_eq!(presence.arrived_after(Snapshot(1)), [2, 3].into());
            assert_eq!(presence.arrived_after(Snapshot(2)), [3].into());
            assert!(!presence.grew_after(Snapshot(3)));
        }
    }

    #[test]
    fn a_trickle_of_new_keys_takes_bounded_memory_and_never_makes_the_bulk_seem_new() {
        let mut presence = Presence::default();
        presence.extend(Snapshot(1), seen(0, 0..100_000), 1);
        for step in 2..2000 {
            presence.extend(Snapshot(step.into()), seen(0, [7, 100_000 + step]), 1);
        }
        assert!(presence.sightings().count() <= MOST_SIGHTINGS);
        for after in [1, 500, 1990] {
            let arrived = presence.arrived_after(Snapshot(after.into()));
            assert!(arrived.contains_range(100_001 + after..102_000));
            assert!(arrived.len() < u64::from(2200 - after));
        }
    }
}
