//! What the meters read.
//!
//! A meter is a number below the size of the fleet, and all else about it is a hash of that number
//! and the seed. So a fleet of 40 million takes a few megabytes, and a reading a few nanoseconds.

use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{SliceRandom, index};
use rand::{RngExt, SeedableRng};

use super::shuffle::{mix, shuffled};
use super::values::{Generator, MISSING_PERCENT, ZERO_PERCENT, daily_curve};
use super::{Batch, Districts, HOUR_S, Reading, Recording, Size, Topic, Variant};

/// Districts are numbered from 0, the largest first.
pub const DISTRICTS: u8 = 100;

/// The names of the tariffs.
pub const TARIFFS: [&str; 5] = ["standard", "night", "solar", "business", "social"];

/// A district as the table has it. Names sort as their numbers do.
pub fn district_name(district: u8) -> String {
    format!("d{district:02}")
}

/// A meter that leaves or joins a collector.
#[derive(Clone, Copy, Debug)]
struct Move {
    meter: u32,
    to: u32,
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
    topic: Option<Topic>,
    generator: Generator,
    recording: Option<Recording>,
}

impl Fleet {
    /// A fleet whose history ends at `present_s`.
    pub fn new(mut size: Size, variant: Variant, seed: u64, present_s: i64) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let generator = Generator::new(&mut random);

        let mut collectors: Vec<_> = districts(size)
            .into_iter()
            .map(|district| Collector { district, ..Collector::default() })
            .collect();
        collectors.shuffle(&mut random);

        let seed = random.random();
        let topic = variant.has_topic().then(|| Topic::new(size.meters(), seed));
        if let Some(Topic { partitions, batches_a_round, .. }) = topic {
            // The same readings travel in other batches.
            size.batches_per_s *=
                f64::from(partitions * batches_a_round) / f64::from(size.collectors);
        }
        let mut fleet =
            Self { size, variant, seed, present_s, collectors, topic, generator, recording: None };
        if matches!(variant, Variant::Roaming | Variant::Corrected) {
            fleet.plan_moves(&mut random);
        }
        fleet
    }

    /// The same fleet, whose meters replay real readings if there are any.
    pub fn replaying(self, recording: Option<Recording>) -> Self {
        Self { recording, ..self }
    }

    /// 1% of the meters move in the history's last day, and another 1% in the hour after it.
    fn plan_moves(&mut self, random: &mut Xoshiro256PlusPlus) {
        let Size { collectors, meters_each, history_hours, .. } = self.size;
        let meters = (collectors * meters_each) as usize;
        let periods_s = [-i64::from(history_hours.min(24)) * HOUR_S..0, 0..HOUR_S];
        for (turn, meter) in index::sample(random, meters, meters / 50).into_iter().enumerate() {
            let at_s = self.present_s + random.random_range(periods_s[turn % 2].clone());
            let from = meter as u32 / meters_each;
            let to = (from + random.random_range(1..collectors)) % collectors;
            let step = Move { meter: meter as u32, to, at_s };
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

    /// For each district, in which of so many regions it lies. They have about as many collectors each.
    pub fn regions_of_districts(&self, regions: usize) -> Vec<usize> {
        let (mut sizes, mut loads) = (vec![0; DISTRICTS.into()], vec![0_u32; regions]);
        self.collectors.iter().for_each(|it| sizes[usize::from(it.district)] += 1);
        let place = |size: u32| {
            let emptiest = (0..regions).min_by_key(|&region| loads[region]).unwrap_or_default();
            loads[emptiest] += size;
            emptiest
        };
        sizes.into_iter().map(place).collect()
    }

    /// The topic that carries the readings, in the variant that has one.
    pub fn topic(&self) -> Option<Topic> {
        self.topic
    }

    /// How many producers send batches.
    pub fn producers(&self) -> u32 {
        self.topic.map_or(self.size.collectors, |topic| topic.partitions)
    }

    /// The producers whose batches can have a meter's readings.
    pub fn producers_of(&self, meter: u32) -> Vec<u32> {
        if let Some(topic) = self.topic {
            return vec![topic.partition_of(meter)];
        }
        let home = meter / self.size.meters_each;
        self.move_of(meter).map(|step| step.to).into_iter().chain([home]).collect()
    }

    /// The collector that reads a meter at a time.
    pub fn collector_at(&self, meter: u32, time_s: i64) -> u32 {
        let step = self.move_of(meter).filter(|step| step.at_s <= time_s);
        step.map_or(meter / self.size.meters_each, |step| step.to)
    }

    fn move_of(&self, meter: u32) -> Option<&Move> {
        let moves = &self.collectors[(meter / self.size.meters_each) as usize].departures;
        moves.iter().find(|step| step.meter == meter)
    }

    /// A meter's id in the table. No two meters have the same.
    pub fn meter_id(&self, meter: u32) -> u64 {
        let (least, largest) = self.size.ids;
        least + shuffled(meter.into(), largest - least + 1, self.seed)
    }

    /// The least that a copy of a reading of this time can take, unless the values are real ones.
    ///
    /// A topic's readings also pay for their order. Their times are not counted.
    pub fn entropy_bytes(&self, time_s: i64) -> Option<f64> {
        let order_bits = self.topic.map_or(0.0, |topic| topic.order_bits());
        self.recording.is_none().then(|| (Generator::entropy_bits(time_s) + order_bits) / 8.0)
    }

    /// Visits a batch's rows, in order.
    pub fn read(&self, batch: &Batch, visit: impl FnMut(Reading)) {
        self.read_since(batch, 0, visit);
    }

    /// The same for the rows of `from_s` and later.
    pub fn read_since(&self, batch: &Batch, from_s: i64, mut visit: impl FnMut(Reading)) {
        let rounds = batch.rounds.times_s().zip(batch.rounds_before..);
        for (time_s, number) in rounds.filter(|&(time_s, _)| time_s >= from_s) {
            let hash = self.hash_of_round(batch, time_s);
            let round = Round { number, time_s, hash, curve: daily_curve(time_s) };
            let visit = |row: Reading| {
                if row.time_ms >= from_s * 1_000 {
                    visit(row);
                }
            };
            match self.topic {
                Some(topic) => self.read_topic(topic, batch, round, visit),
                None => self.read_collector(batch, round, visit),
            }
        }
    }

    /// Another value for a meter's reading, as its collector of that time would send it, unless it is missing.
    pub fn read_again(&self, meter: u32, time_s: i64, hash: u64) -> Option<Reading> {
        let collector = self.collector_at(meter, time_s);
        let round = Round { number: hash as u32, time_s, hash, curve: daily_curve(time_s) };
        self.reading(meter, round, self.district(collector), &self.feeders(collector))
    }

    /// Another value for the row at a place of a topic's batch, unless it is missing.
    pub(super) fn read_record_again(
        &self,
        topic: Topic,
        batch: &Batch,
        place: u32,
        hash: u64,
    ) -> Option<Reading> {
        let (time_s, places) = (batch.rounds.first_s, topic.places(batch.producer, batch.seq));
        let mut ages_ms = ages_ms(batch, self.hash_of_round(batch, time_s), places.len());
        let age_ms = *ages_ms.select_nth_unstable((places.end - 1 - place) as usize).1;
        let meter = topic.meter_at(batch.producer, batch.seq, place);
        let row = self.read_again(meter, time_s, hash)?;
        Some(Reading { time_ms: row.time_ms - age_ms, ..row })
    }

    fn hash_of_round(&self, batch: &Batch, time_s: i64) -> u64 {
        mix(mix(self.seed ^ time_s as u64) ^ u64::from(batch.seq))
    }

    fn read_collector(&self, batch: &Batch, round: Round, mut visit: impl FnMut(Reading)) {
        let collector = &self.collectors[batch.producer as usize];
        let district = batch.district.unwrap_or(collector.district);
        let feeders = self.feeders(batch.producer);
        let mut read = |meter| {
            self.reading(meter, round, district, &feeders).into_iter().for_each(&mut visit);
        };

        let has_moved = |step: &&Move| step.at_s <= round.time_s;
        let mut gone = collector.departures.iter().filter(has_moved).peekable();
        let first = batch.producer * self.size.meters_each;
        for meter in first..first + self.size.meters_each {
            if gone.next_if(|step| step.meter == meter).is_none() {
                read(meter);
            }
        }
        collector.arrivals.iter().filter(has_moved).for_each(|step| read(step.meter));
    }

    fn read_topic(
        &self,
        topic: Topic,
        batch: &Batch,
        round: Round,
        mut visit: impl FnMut(Reading),
    ) {
        let round = Round { number: batch.seq / topic.batches_a_round, ..round };
        let places = topic.places(batch.producer, batch.seq);
        let mut ages_ms = ages_ms(batch, round.hash, places.len());
        ages_ms.sort_unstable();

        for (place, age_ms) in places.zip(ages_ms.into_iter().rev()) {
            let meter = topic.meter_at(batch.producer, batch.seq, place);
            let collector = meter / self.size.meters_each;
            let (district, feeders) = (self.district(collector), self.feeders(collector));
            if let Some(row) = self.reading(meter, round, district, &feeders) {
                visit(Reading { time_ms: row.time_ms - age_ms, ..row });
            }
        }
    }

    /// A meter's reading, unless it is missing. The district and the feeders are its collector's.
    fn reading(
        &self,
        meter: u32,
        round: Round,
        district: u8,
        feeders: &Range<u32>,
    ) -> Option<Reading> {
        let reading_hash = mix(round.hash ^ u64::from(meter));
        let percentile = ((reading_hash >> 32) % 100).checked_sub(MISSING_PERCENT)?;
        let meter_hash = mix(!self.seed ^ u64::from(meter));
        let meters_each = self.size.meters_each;
        Some(Reading {
            meter,
            district,
            feeder: feeders.start + meter % meters_each * feeders.len() as u32 / meters_each,
            tariff: ((meter_hash >> 32) % TARIFFS.len() as u64) as u8,
            time_ms: round.time_s * 1_000,
            wh: match &self.recording {
                Some(recording) => recording.wh(meter_hash, round.number),
                None if percentile < ZERO_PERCENT => 0,
                None => self.generator.wh(meter_hash, reading_hash, round.curve),
            },
        })
    }

    fn feeders(&self, collector: u32) -> Range<u32> {
        let Size { feeders, collectors, .. } = self.size;
        let first = |of: u32| (u64::from(of) * u64::from(feeders) / u64::from(collectors)) as u32;
        first(collector)..first(collector + 1)
    }
}

/// What the readings of one round of a batch have in common.
#[derive(Clone, Copy)]
struct Round {
    /// How often its meters have been read before.
    number: u32,
    time_s: i64,
    hash: u64,
    curve: f32,
}

/// How long before its time the rows of a topic's batch are read, in no order.
fn ages_ms(batch: &Batch, round_hash: u64, rows: usize) -> Vec<i64> {
    let span_ms = u64::from(batch.rounds.step_ms.max(1));
    (0..rows as u64).map(|nth| (mix(!round_hash ^ nth) % span_ms) as i64).collect()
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

#[cfg(test)]
mod tests;
