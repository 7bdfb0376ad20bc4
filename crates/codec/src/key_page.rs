//! Pages that say which partition has which key, for the ledger's claims and for key directories.
//!
//! A page has some hundreds of fingerprints in order, as the gaps between them, and then their
//! partitions. The more keys there are, the shorter the gaps: among 40 million fingerprints of 48 bits
//! a gap takes 26 bits, and one of 200 partitions takes 8.

use tallyfold_model::{Error, PartitionId, Result};

use crate::{Reader, Writer};

/// A key's fingerprint, and a partition that has the key.
pub type PlacedKey = (u64, PartitionId);

impl Writer {
    /// Some keys, which must be in order.
    pub fn key_page(&mut self, keys: &[PlacedKey]) {
        self.varint(keys.len() as u64);
        let Some(&(first, _)) = keys.first() else { return };
        self.signed(first as i64);
        self.quick_ints(&Vec::from_iter(keys.windows(2).map(|two| (two[1].0 - two[0].0) as i64)));
        self.quick_ints(&Vec::from_iter(keys.iter().map(|(_, partition)| i64::from(partition.0))));
    }
}

impl Reader<'_> {
    /// The inverse of [`Writer::key_page`].
    pub fn key_page(&mut self) -> Result<Vec<PlacedKey>> {
        let count @ 1.. = self.count()? else { return Ok(Vec::new()) };
        let mut fingerprint = self.signed()? as u64;
        let (gaps, partitions) = (self.ints(count - 1)?, self.ints(count)?);
        let mut keys = Vec::with_capacity(count);
        keys.push((fingerprint, PartitionId(partitions[0] as u32)));
        keys.extend(gaps.iter().zip(&partitions[1..]).map(|(&gap, &partition)| {
            fingerprint = fingerprint.saturating_add(gap as u64);
            (fingerprint, PartitionId(partition as u32))
        }));
        match fingerprint {
            u64::MAX => Err(Error::corrupt("a page of keys is out of order")),
            _ => Ok(keys),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_among_millions_takes_about_four_bytes() {
        // As many as one 65,536th of all fingerprints has, if there are 33 million.
        let place = |nth: u64| {
            let hash = xxhash_rust::xxh3::xxh3_64(&nth.to_le_bytes());
            (hash >> 32, PartitionId(hash as u32 % 200))
        };
        for count in [0, 1, 2, 512] {
            let mut keys = Vec::from_iter((0..count).map(place));
            keys.sort();
            let mut out = Writer::new();
            out.key_page(&keys);
            let bytes = out.into_bytes();
            assert_eq!(Reader::new(&bytes).key_page().unwrap(), keys);
            assert!(bytes.len() as f64 <= 16.0 + 4.4 * count as f64, "{} bytes", bytes.len());
        }
    }
}
