//! A batch as a few numbers, and one of the rows that a [`Fleet`](super::Fleet) makes of them.

use serde::{Deserialize, Serialize};

/// All that is needed to make a batch's rows, now or later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// Who sends it: a collector, a partition of the topic, or an editor, whose batches have no rounds.
    pub producer: u32,
    /// Its number among that producer's.
    pub seq: u32,
    /// How many rounds that producer's earlier batches have.
    pub rounds_before: u32,
    /// The district of all its rows, unless it comes from a topic.
    pub district: Option<u8>,
    /// When it reads its meters.
    pub rounds: Rounds,
}

impl Batch {
    /// The producer as the cluster knows it.
    pub fn producer_name(&self) -> String {
        format!("c{}", self.producer)
    }

    /// The part of it that is read at one of its times.
    pub fn round_at(&self, time_s: i64) -> Self {
        let earlier = self.rounds.times_s().take_while(|&other_s| other_s < time_s).count();
        let rounds = Rounds { first_s: time_s, count: 1, ..self.rounds };
        Self { rounds, rounds_before: self.rounds_before + earlier as u32, ..*self }
    }

    /// A collector's first batch, with one reading of each meter.
    #[cfg(test)]
    pub(crate) fn first_of(producer: u32, district: u8, time_s: i64) -> Self {
        let rounds = Rounds { first_s: time_s, count: 1, step_ms: 0 };
        Self { producer, seq: 0, rounds_before: 0, district: Some(district), rounds }
    }
}

/// Evenly spaced times, at each of which a batch reads its meters once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rounds {
    /// The first time.
    pub first_s: i64,
    /// How many there are.
    pub count: u16,
    /// From one to the next. A topic's rows are spread over the step that ends at their batch's time.
    pub step_ms: u32,
}

impl Rounds {
    /// The times, in order. No row is later than the last.
    pub fn times_s(self) -> impl Iterator<Item = i64> {
        let step_s = i64::from(self.step_ms / 1_000);
        (0..i64::from(self.count)).map(move |round| self.first_s + round * step_s)
    }
}

/// One row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// The meter's number in the fleet, which [`Fleet::meter_id`](super::Fleet::meter_id) turns into its id.
    pub meter: u32,
    /// Its district.
    pub district: u8,
    /// Its feeder.
    pub feeder: u32,
    /// An index into [`TARIFFS`](super::TARIFFS).
    pub tariff: u8,
    /// Milliseconds since 1970.
    pub time_ms: i64,
    /// Thousandths of a kWh. A real meter that exports reads less than nothing.
    pub wh: i32,
}
