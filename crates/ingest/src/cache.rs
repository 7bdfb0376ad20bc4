//! Things that are worth remembering but may be lost, within a bound on their bytes.
//!
//! Producers report in turn, so the entry that has waited longest is the next to be needed, and
//! evicting it would make every look-up miss. A full cache therefore turns newcomers away, unless an
//! entry has lain so long that its producer seems gone.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

/// After this long an entry must give way to a newcomer.
const STALE: Duration = Duration::from_secs(600);
/// After this long it goes even if there is space.
const DEAD: Duration = Duration::from_secs(2 * 3600);
/// What the key and the bookkeeping of an entry take, about.
const OVERHEAD_BYTES: usize = 400;

pub struct Cache<K, V> {
    free_bytes: usize,
    entries: BTreeMap<K, Entry<V>>,
    /// The keys, oldest first.
    queue: BTreeMap<u64, K>,
    puts: u64,
}

struct Entry<V> {
    value: V,
    bytes: usize,
    turn: u64,
    since: Instant,
}

impl<K: Ord + Clone, V> Cache<K, V> {
    pub fn new(total_bytes: usize) -> Self {
        Self { free_bytes: total_bytes, entries: BTreeMap::new(), queue: BTreeMap::new(), puts: 0 }
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.entries.get(key).map(|entry| &entry.value)
    }

    pub fn take(&mut self, key: &K) -> Option<V> {
        let entry = self.entries.remove(key)?;
        self.queue.remove(&entry.turn);
        self.free_bytes += entry.bytes;
        Some(entry.value)
    }

    /// Keeps a value in place of the key's last, if there is space.
    pub fn put(&mut self, key: K, value: V, bytes: usize) {
        let bytes = bytes + OVERHEAD_BYTES;
        self.take(&key);
        while let Some(oldest) = self.queue.values().next()
            && self.entries[oldest].since.elapsed()
                > if bytes > self.free_bytes { STALE } else { DEAD }
        {
            self.take(&oldest.clone());
        }
        if bytes <= self.free_bytes {
            self.free_bytes -= bytes;
            self.puts += 1;
            self.queue.insert(self.puts, key.clone());
            self.entries
                .insert(key, Entry { value, bytes, turn: self.puts, since: Instant::now() });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_cache_serves_those_who_fit_until_they_stop_coming() {
        let mut cache = Cache::new(10 * (OVERHEAD_BYTES + 100));
        let mut hits = |keys: std::ops::Range<u32>| {
            let is_hit = |key: &u32| (cache.take(key).is_some(), cache.put(*key, (), 100)).0;
            keys.filter(is_hit).count()
        };
        assert_eq!([hits(0..12), hits(0..12), hits(20..25), hits(20..25)], [0, 10, 0, 0]);
        tokio::time::advance(2 * STALE).await;
        assert_eq!([hits(20..25), hits(20..25)], [0, 5]);
    }
}
