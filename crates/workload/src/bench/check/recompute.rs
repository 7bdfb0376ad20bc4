//! The true answer to one question, from the rows, with nothing estimated and nothing rounded
//! until the end.

use num_rational::BigRational;
use num_traits::ToPrimitive;
use rustc_hash::FxHashMap;

use crate::bench::query::{Key, Measure, Query};
use crate::meters::{Batch, Fleet, HOUR_S};

/// A group's values of the question's keys, padded with zero. Hours count from 1970.
pub type GroupKey = [u32; 2];

/// A question's groups over the batches added so far.
pub struct Recomputation<'a> {
    fleet: &'a Fleet,
    query: Query,
    from_s: i64,
    pub groups: FxHashMap<GroupKey, Group>,
}

impl<'a> Recomputation<'a> {
    pub fn new(fleet: &'a Fleet, query: Query, live_hour: i64) -> Self {
        let from_s = (live_hour + 1 - query.kind.hours()) * HOUR_S;
        Self { fleet, query, from_s, groups: FxHashMap::default() }
    }

    pub fn add(&mut self, batch: &Batch) {
        let Query { kind, district, tariff_above_wh } = self.query;
        if district.is_some_and(|district| district != batch.district) {
            return;
        }
        let counts_meters = |measure| matches!(measure, &Measure::Meters | &Measure::AboutMeters);
        let wants_spread = kind.measures().iter().any(counts_meters);

        for time_s in batch.times_s().filter(|&time_s| time_s >= self.from_s) {
            self.fleet.read(batch, time_s, |row| {
                if tariff_above_wh.is_some_and(|(tariff, wh)| row.tariff != tariff || row.wh <= wh)
                {
                    return;
                }
                let mut group_key = GroupKey::default();
                for (value, key) in group_key.iter_mut().zip(kind.keys()) {
                    *value = match key {
                        Key::District => batch.district.into(),
                        Key::Hour => (time_s / HOUR_S) as u32,
                        Key::Meter => self.fleet.meter_id(row.meter),
                        Key::Feeder => row.feeder,
                    };
                }
                let group = self.groups.entry(group_key).or_default();
                group.count += 1;
                group.sum_wh += u64::from(row.wh);
                group.squares += u128::from(row.wh).pow(2);
                if wants_spread {
                    group.spread.get_or_insert_default().add(row.meter, row.wh);
                }
            });
        }
    }
}

/// The rows of one group. It is never empty.
#[derive(Default)]
pub struct Group {
    pub count: u64,
    pub sum_wh: u64,
    squares: u128,
    spread: Option<Box<Spread>>,
}

impl Group {
    /// In kWh.
    pub fn mean(&self) -> Option<f64> {
        rounded_once(self.sum_wh.into(), u128::from(self.count) * 1_000)
    }

    /// Of a sample, in kWh². A single row has none.
    pub fn variance(&self) -> Option<f64> {
        let (count, sum) = (u128::from(self.count), u128::from(self.sum_wh));
        rounded_once(count * self.squares - sum * sum, count * (count - 1) * 1_000_000)
    }

    pub fn meters(&self) -> u64 {
        self.spread().meter_count
    }

    /// How many readings are less than `wh`.
    pub fn below(&self, wh: u64) -> u64 {
        let Spread { counts, uncounted, .. } = self.spread();
        let counted: u32 = counts[..counts.len().min(wh as usize)].iter().sum();
        u64::from(counted) + uncounted.iter().filter(|&&other| u64::from(other) < wh).count() as u64
    }

    fn spread(&self) -> &Spread {
        self.spread.as_ref().expect("kept for every question that asks about it")
    }
}

/// The double nearest to a fraction.
fn rounded_once(numerator: u128, denominator: u128) -> Option<f64> {
    let fraction = BigRational::new_raw(numerator.into(), denominator.into());
    if denominator == 0 { None } else { fraction.to_f64() }
}

/// Which meters a group has, and which readings.
#[derive(Default)]
struct Spread {
    /// A bit for each meter, 64 to a word. A collector's meters are neighbours, so words are full.
    meters: FxHashMap<u32, u64>,
    meter_count: u64,
    /// How often each number of Wh was read.
    counts: Vec<u32>,
    /// The latest readings, which for a small group are all: they take less room than counts.
    uncounted: Vec<u16>,
}

impl Spread {
    fn add(&mut self, meter: u32, wh: u16) {
        let (word, bit) = (self.meters.entry(meter / 64).or_default(), 1 << (meter % 64));
        self.meter_count += u64::from(*word & bit == 0);
        *word |= bit;

        self.uncounted.push(wh);
        if self.uncounted.len() == 1_024 {
            for wh in self.uncounted.drain(..).map(usize::from) {
                self.counts.resize(self.counts.len().max(wh + 1), 0);
                self.counts[wh] += 1;
            }
        }
    }
}
