//! The shape of a Kafka topic that is keyed by meter.
//!
//! Each partition is a producer, and has meters of all districts. In each round it carries every
//! one of its meters once, in a new random order, and is cut into batches.

use std::ops::Range;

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

    /// Which places of its round a partition's batch has, in the order of its rows.
    pub(super) fn places(&self, partition: u32, seq: u32) -> Range<u32> {
        let (count, nth) = (self.meters_of(partition), seq % self.batches_a_round);
        nth * count / self.batches_a_round..(nth + 1) * count / self.batches_a_round
    }

    /// The meter at one of those places.
    pub(super) fn meter_at(&self, partition: u32, seq: u32, place: u32) -> u32 {
        let round = seq / self.batches_a_round;
        let key = mix(self.seed ^ (u64::from(partition) << 32 | u64::from(round)));
        let nth = shuffled(place.into(), self.meters_of(partition).into(), key) as u32;
        nth * self.partitions + partition
    }

    fn meters_of(&self, partition: u32) -> u32 {
        (self.meters - partition).div_ceil(self.partitions)
    }

    /// The entropy of a round's order, for each of its n meters: log2(n!) / n, by Stirling's formula.
    pub(super) fn order_bits(&self) -> f64 {
        (f64::from(self.meters / self.partitions) / std::f64::consts::E).log2()
    }
}
