//! Finds the values of a dictionary that have some fingerprints.
//!
//! A large fleet has new strays every second, and to go through all values for each would take a worker
//! milliseconds. So once there are any, the values are put in buckets by fingerprint, for five bytes each.

use arrow::array::ArrayRef;
use roaring::RoaringBitmap;
use tallyfold_model::{Result, Table};

use super::numbering::{Entries, KeyDictionary};
use crate::fingerprint::Fingerprinting;

const VALUES_A_BUCKET: usize = 4;
/// The buckets are made again once they lack one in so many of the values.
const REBUILD_AT_ONE_IN: usize = 32;
const VALUES_AT_ONCE: usize = 8192;
const SEARCHES_AT_ONCE: usize = 32;

/// Some fingerprints of a table's column.
pub struct Sought<'a> {
    pub table: &'a Table,
    pub fingerprinting: Fingerprinting,
    /// In order.
    pub fingerprints: &'a [u64],
}

impl Sought<'_> {
    /// Whether each of some values has one of them.
    pub fn has_each(&self, values: &ArrayRef) -> Result<Vec<bool>> {
        let (own, all) = (self.fingerprinting.of(self.table, values)?, self.fingerprints);
        let mut found = Vec::with_capacity(own.len());
        // The searches take their steps together, so that they wait for the memory together.
        for some in own.chunks(SEARCHES_AT_ONCE) {
            let (mut places, mut length) = ([0; SEARCHES_AT_ONCE], all.len());
            while length > 1 {
                let half = length / 2;
                for (place, sought) in places.iter_mut().zip(some) {
                    *place += usize::from(all[*place + half] <= *sought) * half;
                }
                length -= half;
            }
            found.extend(
                places.iter().zip(some).map(|(&place, sought)| all.get(place) == Some(sought)),
            );
        }
        Ok(found)
    }
}

/// The positions of a dictionary's first values, by a hash of their fingerprints.
pub struct Buckets {
    fingerprinting: Fingerprinting,
    /// Where each bucket begins in `positions`, and where the last one ends.
    starts: Vec<u32>,
    positions: Vec<u32>,
}

impl Buckets {
    fn of(entries: &Entries, &Sought { table, fingerprinting, .. }: &Sought) -> Result<Self> {
        let count = entries.len() / VALUES_A_BUCKET + 1;
        let mut buckets = Vec::with_capacity(entries.len());
        for first in (0..entries.len()).step_by(VALUES_AT_ONCE) {
            let some = Vec::from_iter(first..entries.len().min(first + VALUES_AT_ONCE));
            let fingerprints = fingerprinting.of(table, &entries.values_at(&some)?)?;
            buckets.extend(fingerprints.into_iter().map(|it| bucket_of(it, count) as u32));
        }
        let (mut starts, mut positions) = (vec![0; count + 1], vec![0; buckets.len()]);
        buckets.iter().for_each(|&bucket| starts[bucket as usize] += 1);
        (1..=count).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        for (position, bucket) in (0..).zip(buckets) {
            starts[bucket as usize] -= 1;
            positions[starts[bucket as usize] as usize] = position;
        }
        Ok(Self { fingerprinting, starts, positions })
    }

    fn candidates(&self, fingerprint: u64) -> impl Iterator<Item = usize> {
        let bucket = bucket_of(fingerprint, self.starts.len() - 1);
        let within = self.starts[bucket] as usize..self.starts[bucket + 1] as usize;
        self.positions[within].iter().map(|&position| position as usize)
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.starts[..]) + size_of_val(&self.positions[..])
    }
}

fn bucket_of(fingerprint: u64, count: usize) -> usize {
    (((fingerprint.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) * count as u64) >> 32) as usize
}

impl KeyDictionary {
    /// The numbers of the values that have one of some fingerprints.
    pub fn matching(&self, sought: &Sought) -> Result<RoaringBitmap> {
        if sought.fingerprints.is_empty()
            || self.len() <= sought.fingerprints.len() * VALUES_A_BUCKET
        {
            return self.matching_after(0, sought);
        }
        let mut kept = self.buckets.lock();
        let entries = self.entries();
        let is_usable = |it: &Buckets| {
            it.fingerprinting == sought.fingerprinting
                && (entries.len() - it.positions.len()) * REBUILD_AT_ONE_IN < entries.len()
        };
        let usable = kept.take().filter(is_usable);
        let buckets = kept.insert(usable.map_or_else(|| Buckets::of(&entries, sought), Ok)?);
        let candidates = sought.fingerprints.iter().flat_map(|&it| buckets.candidates(it));
        entries.matching_among(candidates.chain(buckets.positions.len()..entries.len()), sought)
    }

    /// The same, leaving out so many entries from the start.
    pub fn matching_after(&self, skipped: usize, sought: &Sought) -> Result<RoaringBitmap> {
        let entries = self.entries();
        let end = if sought.fingerprints.is_empty() { skipped } else { entries.len() };
        entries.matching_among(skipped..end, sought)
    }
}

impl Entries {
    fn matching_among(
        &self,
        mut positions: impl Iterator<Item = usize>,
        sought: &Sought,
    ) -> Result<RoaringBitmap> {
        let mut numbers = Vec::new();
        loop {
            let mut some = Vec::from_iter(positions.by_ref().take(VALUES_AT_ONCE));
            if some.is_empty() {
                numbers.sort_unstable();
                return Ok(numbers.into_iter().collect());
            }
            let mut are_sought = sought.has_each(&self.values_at(&some)?)?.into_iter();
            some.retain(|_| are_sought.next() == Some(true));
            numbers.extend(self.numbers_at(some));
        }
    }
}
