//! What the meters read.
//!
//! A meter is a number below the size of the fleet, and all else about it is a hash of that number
//! and the seed. So a fleet of 40 million takes a few megabytes, and a reading a few nanoseconds.

use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{SliceRandom, index};
use rand::{RngExt, SeedableRng};
use rand_distr::LogNormal;

use super::{Districts, HISTORY_STEP_S, HOUR_S, Size, Variant};

/// Districts are numbered from 0, the largest first.
pub const DISTRICTS: u8 = 100;

/// The names of the tariffs.
pub const TARIFFS: [&str; 5] = ["standard", "night", "solar", "business", "social"];

/// Meter ids are drawn from 1 to this.
const LARGEST_ID: u32 = 40_000_000;

/// Draws that stand for a distribution. Picking one is far cheaper than making a new one.
const DRAWS: usize = 1 << 14;

/// A district as the table has it. Names sort as their numbers do.
pub fn district_name(district: u8) -> String {
    format!("d{district:02}")
}

/// All that is needed to make a batch's rows, now or later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Batch {
    /// Who sends it.
    pub collector: u32,
    /// Its number among that collector's.
    pub seq: u32,
    /// The district of all its rows.
    pub district: u8,
    /// The time of its first readings.
    pub first_s: i64,
    /// How many times it reads each meter, half an hour apart: once, except in the history.
    pub rounds: u8,
}

impl Batch {
    /// The collector as the cluster knows it.
    pub fn producer(&self) -> String {
        format!("c{}", self.collector)
    }

    /// The timestamps of its rows, in order.
    pub fn times_s(&self) -> impl Iterator<Item = i64> + use<> {
        let first_s = self.first_s;
        (0..i64::from(self.rounds)).map(move |round| first_s + round * HISTORY_STEP_S)
    }
}

/// One row, less what it shares with the rest of its round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    /// The meter's number in the fleet. Its id in the table is [`Fleet::meter_id`] of this.
    pub meter: u32,
    /// Its feeder.
    pub feeder: u32,
    /// An index into [`TARIFFS`].
    pub tariff: u8,
    /// Thousandths of a kWh.
    pub wh: u16,
}

/// A meter that leaves or joins a collector.
#[derive(Clone, Copy, Debug)]
struct Move {
    meter: u32,
    at_s: i64,
}

#[derive(Clone, Debug, Default)]
struct Collector {
    district: u8,
    /// In the order of their meters.
    departures: Vec<Move>,
    arrivals: Vec<Move>,
}

/// The meters and their collectors.
#[derive(Debug)]
pub struct Fleet {
    size: Size,
    variant: Variant,
    seed: u64,
    present_s: i64,
    collectors: Vec<Collector>,
    levels_wh: Vec<f32>,
    noise: Vec<f32>,
}

impl Fleet {
    /// A fleet whose history ends at `present_s`.
    pub fn new(size: Size, variant: Variant, seed: u64, present_s: i64) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut lognormal = |median: f32, sigma| {
            let distribution = LogNormal::new(median.ln(), sigma).expect("sigma is finite");
            (0..DRAWS).map(|_| random.sample(distribution)).collect()
        };
        let (levels_wh, noise) = (lognormal(250.0, 0.6), lognormal(1.0, 0.5));

        let mut collectors: Vec<_> = districts(size)
            .into_iter()
            .map(|district| Collector { district, ..Collector::default() })
            .collect();
        collectors.shuffle(&mut random);

        let seed = random.random();
        let mut fleet = Self { size, variant, seed, present_s, collectors, levels_wh, noise };
        if variant == Variant::Roaming {
            fleet.plan_moves(&mut random);
        }
        fleet
    }

    /// 1% of the meters move in the history's last day, and another 1% in the hour after it.
    fn plan_moves(&mut self, random: &mut Xoshiro256PlusPlus) {
        let Size { collectors, meters_each, history_hours, .. } = self.size;
        let meters = (collectors * meters_each) as usize;
        let periods_s = [-i64::from(history_hours.min(24)) * HOUR_S..0, 0..HOUR_S];
        for (turn, meter) in index::sample(random, meters, meters / 50).into_iter().enumerate() {
            let at_s = self.present_s + random.random_range(periods_s[turn % 2].clone());
            let step = Move { meter: meter as u32, at_s };
            let from = step.meter / meters_each;
            let to = (from + random.random_range(1..collectors)) % collectors;
            self.collectors[from as usize].departures.push(step);
            self.collectors[to as usize].arrivals.push(step);
        }
        for collector in &mut self.collectors {
            collector.departures.sort_by_key(|step| step.meter);
        }
    }

    /// How large it is.
    pub fn size(&self) -> Size {
        self.size
    }

    /// Which variant it is.
    pub fn variant(&self) -> Variant {
        self.variant
    }

    /// When its history ends.
    pub fn present_s(&self) -> i64 {
        self.present_s
    }

    /// Where a collector lies.
    pub fn district(&self, collector: u32) -> u8 {
        self.collectors[collector as usize].district
    }

    /// A meter's id: a shuffle of all ids, by a Feistel network run until it lands on a valid one.
    pub fn meter_id(&self, meter: u32) -> u32 {
        const HALF_BITS: u32 = 13;
        const HALF: u32 = (1 << HALF_BITS) - 1;
        let mut value = meter;
        loop {
            for round in 0..4 {
                let (left, right) = (value >> HALF_BITS, value & HALF);
                let noise = mix(self.seed ^ (round << 32 | u64::from(right))) as u32 & HALF;
                value = right << HALF_BITS | (left ^ noise);
            }
            if value < LARGEST_ID {
                return value + 1;
            }
        }
    }

    /// Visits the batch's rows of one of its [`Batch::times_s`], in order.
    pub fn read(&self, batch: &Batch, time_s: i64, mut visit: impl FnMut(Reading)) {
        let collector = &self.collectors[batch.collector as usize];
        let (curve, feeders) = (daily_curve(time_s), self.feeders(batch.collector));
        let round = mix(mix(self.seed ^ time_s as u64) ^ u64::from(batch.seq));
        let meters_each = self.size.meters_each;

        let mut read = |meter: u32, place: u32| {
            let luck = mix(round ^ u64::from(meter));
            let percentile = (luck >> 32) % 100;
            if percentile < 2 {
                return;
            }
            let nature = mix(!self.seed ^ u64::from(meter));
            let level_wh = self.levels_wh[nature as usize % DRAWS];
            let wh = level_wh * self.noise[luck as usize % DRAWS] * curve + 0.5;
            visit(Reading {
                meter,
                feeder: feeders.start + place * feeders.len() as u32 / meters_each,
                tariff: ((nature >> 32) % TARIFFS.len() as u64) as u8,
                wh: if percentile < 5 { 0 } else { wh as u16 },
            });
        };

        let has_moved = |step: &&Move| step.at_s <= time_s;
        let mut gone = collector.departures.iter().filter(has_moved).peekable();
        for place in 0..meters_each {
            let meter = batch.collector * meters_each + place;
            if gone.next_if(|step| step.meter == meter).is_none() {
                read(meter, place);
            }
        }
        for step in collector.arrivals.iter().filter(has_moved) {
            read(step.meter, step.meter % meters_each);
        }
    }

    fn feeders(&self, collector: u32) -> Range<u32> {
        let Size { feeders, collectors, .. } = self.size;
        let first = |of: u32| (u64::from(of) * u64::from(feeders) / u64::from(collectors)) as u32;
        first(collector)..first(collector + 1)
    }
}

/// Each collector's district, in order of the districts.
fn districts(size: Size) -> Vec<u8> {
    match size.districts {
        Districts::Skewed => skewed_districts(size.collectors).collect(),
        Districts::Two => (0..size.collectors).map(|n| (2 * n / size.collectors) as u8).collect(),
    }
}

fn skewed_districts(collectors: u32) -> impl Iterator<Item = u8> {
    let weight_through = |district: u8| (1..=district).map(|k| 1.0 / f64::from(k)).sum::<f64>();
    let share_through = |district| 0.35 + 0.65 * weight_through(district) / weight_through(99);
    let ends: Vec<_> = (0..DISTRICTS)
        .map(|district| (share_through(district) * f64::from(collectors)).round() as u32)
        .collect();
    (0..collectors).map(move |collector| ends.partition_point(|&end| end <= collector) as u8)
}

/// Demand through the day: a peak at breakfast, and a larger one in the evening.
fn daily_curve(time_s: i64) -> f32 {
    let hour = time_s.rem_euclid(24 * HOUR_S) as f32 / HOUR_S as f32;
    let peak = |at: f32, width: f32| (-((hour - at) / width).powi(2)).exp();
    0.6 + 0.5 * peak(7.5, 1.5) + peak(19.0, 2.5)
}

/// SplitMix64's finisher: each bit of the input flips half the bits of the output.
fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;
    use crate::meters::Scale;

    const PRESENT_S: i64 = 1_800_000_000;

    /// One reading of the whole fleet, with the collector of each.
    fn read_all(fleet: &Fleet, first_s: i64) -> Vec<(u32, Reading)> {
        let mut rows = Vec::new();
        for collector in 0..fleet.size.collectors {
            let batch = Batch { collector, seq: 0, district: 0, first_s, rounds: 1 };
            fleet.read(&batch, first_s, |reading| rows.push((collector, reading)));
        }
        rows
    }

    #[test]
    fn the_small_fleet_is_as_the_benchmark_defines_it() {
        let fleet = Fleet::new(Scale::Small.size(), Variant::Plain, 1, PRESENT_S);
        let lying_in = |district| (0..2_000).filter(|&c| fleet.district(c) == district).count();
        assert_eq!([0, 1, 10].map(lying_in), [700, 251, 25]);
        assert!((0..DISTRICTS).all(|district| lying_in(district) > 0));

        let rows = read_all(&fleet, PRESENT_S);
        assert!((391_500..392_500).contains(&rows.len()), "2% are missing");
        let zeros = rows.iter().filter(|(_, reading)| reading.wh == 0).count();
        assert!((11_500..12_500).contains(&zeros), "3% are zero");

        let ids: BTreeSet<_> = rows.iter().map(|(_, row)| fleet.meter_id(row.meter)).collect();
        assert_eq!(ids.len(), rows.len());
        assert!((1..1_000).contains(ids.first().unwrap()));
        assert!((LARGEST_ID - 1_000..=LARGEST_ID).contains(ids.last().unwrap()));

        let places: BTreeSet<_> = rows.iter().map(|(c, reading)| (reading.feeder, c)).collect();
        let feeders: BTreeSet<_> = places.iter().map(|(feeder, _)| feeder).collect();
        assert_eq!((feeders.len(), places.len()), (50_000, 50_000));
    }

    #[test]
    fn rows_depend_on_the_seed_alone() {
        let fleet = |seed| Fleet::new(Scale::Tiny.size(), Variant::Roaming, seed, PRESENT_S);
        assert_eq!(read_all(&fleet(1), PRESENT_S), read_all(&fleet(1), PRESENT_S));
        assert_ne!(read_all(&fleet(1), PRESENT_S), read_all(&fleet(2), PRESENT_S));
    }

    #[test]
    fn a_roaming_meter_is_at_one_collector_at_a_time() {
        let fleet = Fleet::new(Scale::Tiny.size(), Variant::Roaming, 1, PRESENT_S);
        let away = |time_s| {
            let rows = read_all(&fleet, time_s);
            let homes: BTreeMap<_, _> = rows.iter().map(|(c, row)| (row.meter, *c)).collect();
            assert_eq!(homes.len(), rows.len());
            homes.iter().filter(|&(meter, &collector)| meter / 200 != collector).count()
        };
        assert_eq!(away(PRESENT_S - 25 * HOUR_S), 0);
        assert!((188..=200).contains(&away(PRESENT_S)));
        assert!((380..=400).contains(&away(PRESENT_S + HOUR_S)));
    }
}
