//! The shape of a Kafka topic that is keyed by meter.
//!
//! Each partition is a producer, and has meters of all districts. In each round it carries every
//! one of its meters once, in a new random order, and is cut into batches.

use super::shuffle::{mix, shuffled};

const METERS_A_PARTITION: u32 = 100_000;
const METERS_A_BATCH: u32 = 2_000;

/// How a fleet's meters are dealt into partitions and batches.
#[derive(Clone, Copy, Debug)]
pub struct Topic {
    meters: u32,
    seed: u64,
    /// How many producers there are.
    pub partitions: u32,
    /// How many batches a partition takes to carry each of its meters once.
    pub batches_a_round: u32,
}

impl Topic {
    pub(super) fn new(meters: u32, seed: u64) -> Self {
        let partitions = meters.div_ceil(METERS_A_PARTITION);
        let batches_a_round = meters.div_ceil(partitions).div_ceil(METERS_A_BATCH);
        Self { meters, seed, partitions, batches_a_round }
    }

    pub(super) fn partition_of(&self, meter: u32) -> u32 {
        meter % self.partitions
    }

    /// The meters of a partition's batch, in the order of its rows.
    pub(super) fn meters(&self, partition: u32, seq: u32) -> impl ExactSizeIterator<Item = u32> {
        let count = (self.meters - partition).div_ceil(self.partitions);
        let (round, nth) = (seq / self.batches_a_round, seq % self.batches_a_round);
        let key = mix(self.seed ^ (u64::from(partition) << 32 | u64::from(round)));
        let places = nth * count / self.batches_a_round..(nth + 1) * count / self.batches_a_round;
        places.map(move |place| {
            shuffled(place.into(), count.into(), key) as u32 * self.partitions + partition
        })
    }

    /// The entropy of a round's order, for each of its n meters: log2(n!) / n, by Stirling's formula.
    pub(super) fn order_bits(&self) -> f64 {
        (f64::from(self.meters / self.partitions) / std::f64::consts::E).log2()
    }
}
