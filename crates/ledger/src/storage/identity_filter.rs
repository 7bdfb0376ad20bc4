//! A Bloom filter of the identities that an index has records of.
//!
//! Every replica looks for each new batch's identity, and finds nothing. That is a search of a range, which
//! the tree's own filters do not serve, so it would read a block of each level.

use xxhash_rust::xxh3::xxh3_64;

/// A full filter passes about one in fifty of the identities that it lacks.
const BITS_AN_IDENTITY: usize = 10;
const LEAST_CAPACITY: usize = 1 << 16;

#[derive(Default)]
pub struct IdentityFilter {
    /// Each identity's bits are in one word. There are none until it has first been made.
    words: Vec<u64>,
    /// How many identities have set a bit. Deleted ones are shed only when it is made again.
    count: usize,
    /// While it is made again, the hashes of the identities that are added meanwhile.
    added: Option<Vec<u64>>,
}

impl IdentityFilter {
    pub fn hash(identity: &[u8]) -> u64 {
        xxh3_64(identity)
    }

    pub fn may_have(&self, identity: &[u8]) -> bool {
        let (word, bits) = self.place(Self::hash(identity));
        self.words.get(word).is_none_or(|word| word & bits == bits)
    }

    pub fn add(&mut self, hash: u64) {
        self.added.iter_mut().for_each(|added| added.push(hash));
        let (word, bits) = self.place(hash);
        if let Some(word) = self.words.get_mut(word) {
            self.count += usize::from(*word & bits != bits);
            *word |= bits;
        }
    }

    /// Says whether it is due to be made again. If so, [`Self::replace`] must follow.
    pub fn begin_again_if_full(&mut self) -> bool {
        let is_full = self.count * BITS_AN_IDENTITY >= self.words.len() * u64::BITS as usize;
        self.added = is_full.then(Vec::new);
        is_full
    }

    /// One with these hashes, and with room for as many again.
    pub fn of(hashes: Vec<u64>) -> Self {
        let bits = BITS_AN_IDENTITY * LEAST_CAPACITY.max(2 * hashes.len());
        let mut filter = Self { words: vec![0; bits / u64::BITS as usize], ..Self::default() };
        hashes.into_iter().for_each(|hash| filter.add(hash));
        filter
    }

    /// Gives way to one of all the identities that the index had when this began again, if those could be read.
    pub fn replace(&mut self, new: Option<Self>) {
        if let (Some(added), Some(new)) = (self.added.take(), new) {
            *self = new;
            added.into_iter().for_each(|hash| self.add(hash));
        }
    }

    fn place(&self, hash: u64) -> (usize, u64) {
        let word = (u128::from(hash) * self.words.len() as u128) >> u64::BITS;
        (word as usize, (0..4).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63)))
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tallyfold_model::{BatchId, Entry, TableId, Tombstone};

    use super::*;
    use crate::storage::{Index, keys, lsm_index::LsmIndex};

    #[test]
    fn an_identity_that_comes_while_the_filter_is_made_is_in_it() {
        let mut filter = IdentityFilter::default();
        assert!(filter.may_have(b"any") && filter.begin_again_if_full());
        filter.add(IdentityFilter::hash(b"meanwhile"));
        filter.replace(Some(IdentityFilter::of(vec![IdentityFilter::hash(b"before")])));
        assert!(filter.may_have(b"before") && filter.may_have(b"meanwhile"));
        assert!(!filter.may_have(b"any") && !filter.begin_again_if_full());
    }

    #[test]
    fn an_index_finds_each_identity_through_refills_and_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let range = |nth: u64| {
            // A seq may have the byte that ends a producer's name.
            let batch = BatchId { producer: format!("é{}", nth % 7), seq: nth };
            match TableId([0, 1, 9][nth as usize % 3]) {
                table if nth.is_multiple_of(5) => keys::identity::<Tombstone>(table, &batch),
                table => keys::identity::<Entry>(table, &batch),
            }
        };
        let key = |nth| Bytes::from([&range(nth).start[..], &[0xfe, 1]].concat());
        let has_just = |index: &LsmIndex, count: u64| {
            for nth in (0..count + 500).step_by(11) {
                assert_eq!(index.range(range(nth)).count(), usize::from(nth < count), "{nth}");
            }
        };
        let index = LsmIndex::open(&folder.path().join("i")).unwrap();
        for count in (1..=4).map(|step| step * 40_000) {
            let writes = (count - 40_000..count).map(|nth| (key(nth), Some(Bytes::new())));
            index.write(writes.collect()).unwrap();
            has_just(&index, count);
            index.sync().unwrap();
            has_just(&index, count);
        }
        drop(index);
        let index = LsmIndex::open(&folder.path().join("i")).unwrap();
        has_just(&index, 160_000);
        index.sync().unwrap();
        has_just(&index, 160_000);
    }
}
