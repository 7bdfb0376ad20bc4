//! A map that forgets what has not been used for a while, or for longest when it is full.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use tallyfold_host::lock::Mutex;
use tokio::time::Instant;

/// A dashboard that has not asked for this long has been closed.
const IDLE: Duration = Duration::from_secs(120);

pub struct Recent<K, V> {
    most_weight: usize,
    entries: Mutex<BTreeMap<K, Entry<V>>>,
}

struct Entry<V> {
    value: V,
    weight: usize,
    used: Instant,
}

impl<K: Ord + Clone, V> Recent<K, V> {
    pub fn new(most_weight: usize) -> Self {
        Self { most_weight, entries: Mutex::default() }
    }

    pub fn get(&self, key: &K) -> Option<V>
    where
        V: Clone,
    {
        let mut entries = self.entries.lock();
        let entry = entries.get_mut(key)?;
        entry.used = Instant::now();
        Some(entry.value.clone())
    }

    pub fn take(&self, key: &K) -> Option<V> {
        self.entries.lock().remove(key).map(|entry| entry.value)
    }

    /// Takes out the entry with the greatest key in a range.
    pub fn take_last(&self, keys: RangeInclusive<K>) -> Option<V> {
        let mut entries = self.entries.lock();
        let key = entries.range(keys).next_back()?.0.clone();
        entries.remove(&key).map(|entry| entry.value)
    }

    pub fn put(&self, key: K, value: V, weight: usize) {
        let mut entries = self.entries.lock();
        if weight > self.most_weight {
            entries.remove(&key);
            return;
        }
        entries.insert(key, Entry { value, weight, used: Instant::now() });
        drop(entries);
        self.shrink_to(self.most_weight);
    }

    /// What the entries weigh that have been used within so long.
    pub fn weight_within(&self, age: Duration) -> usize {
        let (entries, now) = (self.entries.lock(), Instant::now());
        entries.values().filter(|entry| now - entry.used < age).map(|entry| entry.weight).sum()
    }

    /// Forgets the least recently used entries until the rest weigh no more than this.
    pub fn shrink_to(&self, most_weight: usize) {
        let mut entries = self.entries.lock();
        while entries.values().map(|entry| entry.weight).sum::<usize>() > most_weight
            && let Some(oldest) =
                entries.iter().min_by_key(|(_, it)| it.used).map(|(key, _)| key.clone())
        {
            entries.remove(&oldest);
        }
    }

    pub fn forget_idle(&self) {
        self.entries.lock().retain(|_, entry| entry.used.elapsed() < IDLE);
    }
}
