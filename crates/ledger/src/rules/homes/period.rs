//! When the next review is due.
//!
//! The rules have no clock, so time is counted in batches: a period lasts until each producer has had
//! about two. A shorter one would take districts that report one after another for a hot spot.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};

/// The first periods are short, so that a lone producer is soon spread. They double until each
/// partition gets enough batches in one for luck to matter little.
const FIRST_BATCHES: u64 = 16;
const FEWEST_BATCHES_PER_PARTITION: u64 = 128;
/// A period must end even if no producer ever sends a second batch.
const MOST_BATCHES_PER_PARTITION: u64 = 65_536;
/// So many hashes count the producers to within about 6%.
const SKETCH_HASHES: usize = 256;

/// What has been committed since the last review.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Period {
    pub batches: u64,
    /// How many streams with a home of their own have sent any.
    streams: u64,
    /// A k-minimum-values sketch of the other producers.
    smallest_hashes: Arc<BTreeSet<u64>>,
    earlier_batches: u64,
}

impl Period {
    pub fn after(earlier_batches: u64) -> Self {
        Self { earlier_batches, ..Self::default() }
    }

    pub fn next(&self) -> Self {
        Self::after(self.earlier_batches + self.batches)
    }

    pub fn count_stream(&mut self, is_its_first_batch: bool) {
        self.batches += 1;
        self.streams += u64::from(is_its_first_batch);
    }

    pub fn count_pooled(&mut self, producer: u64) {
        self.batches += 1;
        if self.largest_hash().is_none_or(|largest| producer < largest) {
            let hashes = Arc::make_mut(&mut self.smallest_hashes);
            if hashes.insert(producer) && hashes.len() > SKETCH_HASHES {
                hashes.pop_last();
            }
        }
    }

    /// How many batches each sender has had, on average.
    pub fn rounds(&self) -> f64 {
        let pooled = match self.largest_hash() {
            Some(largest) => (SKETCH_HASHES - 1) as f64 * (u64::MAX as f64 / largest as f64),
            None => self.smallest_hashes.len() as f64,
        };
        self.batches as f64 / (self.streams as f64 + pooled)
    }

    pub fn is_over(&self, partitions: usize) -> bool {
        let grown = self.earlier_batches.min(FEWEST_BATCHES_PER_PARTITION * partitions as u64);
        self.batches >= grown.max(FIRST_BATCHES) && self.rounds() >= 2.0
            || self.batches >= MOST_BATCHES_PER_PARTITION * partitions as u64
    }

    /// Given once the sketch is full.
    fn largest_hash(&self) -> Option<u64> {
        self.smallest_hashes.last().copied().filter(|_| self.smallest_hashes.len() == SKETCH_HASHES)
    }
}
