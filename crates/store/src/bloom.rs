//! A Bloom filter that sets five bits in one word for each hash.

/// With so many, a filter is wrong about one hash in two thousand.
const HASHES_A_WORD: usize = 2;

pub struct BloomFilter(Box<[u64]>);

impl BloomFilter {
    pub fn with_bytes(bytes: usize) -> Self {
        Self(vec![0; bytes / size_of::<u64>() + 1].into())
    }

    /// One that rules nothing out.
    pub fn full() -> Self {
        Self([!0].into())
    }

    pub fn of(mut hashes: Vec<u64>) -> Self {
        hashes.sort_unstable();
        hashes.dedup();
        let mut filter = Self::with_bytes(hashes.len() / HASHES_A_WORD * size_of::<u64>());
        hashes.into_iter().for_each(|hash| filter.insert(hash));
        filter
    }

    pub fn insert(&mut self, hash: u64) {
        let (word, bits) = self.place_of(hash);
        self.0[word] |= bits;
    }

    pub fn may_have(&self, hash: u64) -> bool {
        let (word, bits) = self.place_of(hash);
        self.0[word] & bits == bits
    }

    fn place_of(&self, hash: u64) -> (usize, u64) {
        let bits = (0..5).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63));
        ((((hash >> 32) * self.0.len() as u64) >> 32) as usize, bits)
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}
