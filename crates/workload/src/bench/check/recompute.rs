//! The true answer to one query, from the rows, with nothing estimated and nothing rounded
//! until the end.

use num_rational::BigRational;
use num_traits::ToPrimitive;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::bench::query::{Key, Measure, Query};
use crate::meters::{Batch, DAY_S, Fleet, HOUR_S, Reading, TARIFFS};

/// A group's values of the query's keys, padded with zero, in the order that SQL gives them:
/// minutes, hours and days count from 1970, and a tariff is its [`tariff_rank`].
pub type GroupKey = [u64; 2];

/// A query's groups over the batches added so far.
pub struct Recomputation<'a> {
    fleet: &'a Fleet,
    query: Query,
    from_s: i64,
    /// The only producers whose rows can match, if the query is for one meter.
    producers: Option<Vec<u32>>,
    wants_spread: bool,
    /// A correction changes only the kWh, so only a filter on that can take a meter out of its group.
    meters_can_leave: bool,
    tariff_ranks: [u64; TARIFFS.len()],
    pub groups: FxHashMap<GroupKey, Group>,
}

impl<'a> Recomputation<'a> {
    /// The window begins at `from_s`.
    pub fn new(fleet: &'a Fleet, query: Query, from_s: i64) -> Self {
        let producers = query.meter.map(|meter| fleet.producers_of(meter.number));
        let counts_meters = |measure| matches!(measure, &Measure::Meters | &Measure::AboutMeters);
        Self {
            fleet,
            query,
            from_s,
            producers,
            wants_spread: query.kind.measures().iter().any(counts_meters),
            meters_can_leave: fleet.variant().is_keyed() && query.tariff_above_wh.is_some(),
            tariff_ranks: TARIFFS.map(tariff_rank),
            groups: FxHashMap::default(),
        }
    }

    /// The groups over all of `batches`, worked out on every core.
    pub fn over(fleet: &'a Fleet, query: Query, from_s: i64, batches: &[Batch]) -> Self {
        let empty = || Self::new(fleet, query, from_s);
        let batches: Vec<_> = batches.iter().filter(|batch| empty().may_match(batch)).collect();
        let share = batches.len().div_ceil(rayon::current_num_threads()).max(1);
        let parts = batches.par_chunks(share).map(|batches| {
            let mut part = empty();
            batches.iter().for_each(|batch| part.add(batch));
            part
        });
        parts.reduce_with(Self::merge).unwrap_or_else(empty)
    }

    fn merge(mut self, other: Self) -> Self {
        for (key, group) in other.groups {
            self.groups.entry(key).or_default().merge(group);
        }
        self
    }

    /// Whether a batch may have rows that pass the filter.
    fn may_match(&self, batch: &Batch) -> bool {
        batch.rounds.times_s().any(|time_s| time_s >= self.from_s)
            && self.query.district.zip(batch.district).is_none_or(|(wanted, own)| wanted == own)
            && self.producers.as_ref().is_none_or(|producers| producers.contains(&batch.producer))
    }

    pub fn add(&mut self, batch: &Batch) {
        if self.may_match(batch) {
            self.fleet.read_since(batch, self.from_s, |row| self.add_row(row));
        }
    }

    /// Adds corrections, and then takes off rows that have been added.
    pub fn correct(&mut self, corrections: &[Reading], superseded: &[Reading]) {
        corrections.iter().for_each(|&row| self.add_row(row));
        for &row in superseded {
            let Some(key) = self.group_of(row) else { continue };
            let group = self.groups.get_mut(&key).expect("the row has been added");
            group.remove(row);
            if group.count == 0 {
                self.groups.remove(&key);
            }
        }
    }

    #[inline]
    fn add_row(&mut self, row: Reading) {
        let Some(key) = self.group_of(row) else { return };
        let group = self.groups.entry(key).or_default();
        group.count += 1;
        group.sum_wh += i64::from(row.wh);
        group.squares += u128::from(row.wh.unsigned_abs()).pow(2);
        if self.wants_spread {
            let spread = group.spread.get_or_insert_default();
            spread.add(row.meter, row.wh);
            if self.meters_can_leave {
                *spread.rows_of_meter.entry(row.meter).or_default() += 1;
            }
        }
    }

    /// A row's group, if it passes the filter.
    #[inline]
    fn group_of(&self, row: Reading) -> Option<GroupKey> {
        let Query { kind, district, tariff_above_wh, meter } = self.query;
        let time_s = row.time_ms / 1_000;
        if time_s < self.from_s
            || tariff_above_wh
                .is_some_and(|(tariff, wh)| row.tariff != tariff || row.wh <= wh.into())
            || district.is_some_and(|district| district != row.district)
            || meter.is_some_and(|meter| meter.number != row.meter)
        {
            return None;
        }
        let mut group_key = GroupKey::default();
        for (value, key) in group_key.iter_mut().zip(kind.keys()) {
            *value = match key {
                Key::District => row.district.into(),
                Key::Tariff => self.tariff_ranks[usize::from(row.tariff)],
                Key::Minute => (time_s / 60) as u64,
                Key::Day => (time_s / DAY_S) as u64,
                Key::Hour => (time_s / HOUR_S) as u64,
                Key::Meter => self.fleet.meter_id(row.meter),
                Key::Feeder => row.feeder.into(),
            };
        }
        Some(group_key)
    }
}

/// How many tariffs sort before this one.
pub fn tariff_rank(name: &str) -> u64 {
    TARIFFS.iter().filter(|&&other| other < name).count() as u64
}

/// The rows of one group. It is never empty.
#[derive(Default)]
pub struct Group {
    pub count: u64,
    pub sum_wh: i64,
    squares: u128,
    spread: Option<Box<Spread>>,
}

impl Group {
    fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.sum_wh += other.sum_wh;
        self.squares += other.squares;
        if let Some(spread) = other.spread {
            self.spread.get_or_insert_default().merge(*spread);
        }
    }

    fn remove(&mut self, row: Reading) {
        self.count -= 1;
        self.sum_wh -= i64::from(row.wh);
        self.squares -= u128::from(row.wh.unsigned_abs()).pow(2);
        if let Some(spread) = &mut self.spread {
            spread.remove(row.meter, row.wh);
        }
    }

    /// In kWh.
    pub fn mean(&self) -> Option<f64> {
        let size = rounded_once(self.sum_wh.unsigned_abs().into(), u128::from(self.count) * 1_000);
        size.map(|size| size.copysign(self.sum_wh as f64))
    }

    /// Of a sample, in kWh². A single row has none.
    pub fn variance(&self) -> Option<f64> {
        let (count, sum) = (u128::from(self.count), u128::from(self.sum_wh.unsigned_abs()));
        rounded_once(count * self.squares - sum * sum, count * (count - 1) * 1_000_000)
    }

    pub fn meters(&self) -> u64 {
        self.spread().meter_count
    }

    /// How many readings are less than `wh`.
    pub fn below(&self, wh: i64) -> u64 {
        let Spread { counts, uncounted, outliers, .. } = self.spread();
        let counted: u32 = counts[..counts.len().min(wh.max(0) as usize)].iter().sum();
        let listed = uncounted.iter().filter(|&&other| i64::from(other) < wh).count() as u64;
        let outlying = outliers.iter().filter(|&(&other, _)| i64::from(other) < wh);
        u64::from(counted) + listed + outlying.map(|(_, count)| count).sum::<u64>()
    }

    fn spread(&self) -> &Spread {
        self.spread.as_ref().expect("kept for every question that asks about it")
    }
}

/// The double nearest to a fraction.
pub fn rounded_once(numerator: u128, denominator: u128) -> Option<f64> {
    let fraction = BigRational::new_raw(numerator.into(), denominator.into());
    if denominator == 0 { None } else { fraction.to_f64() }
}

/// Which meters a group has, and which readings.
#[derive(Default)]
struct Spread {
    /// A bit for each meter, 64 to a word. A collector's meters are neighbours, so words are full.
    meters: FxHashMap<u32, u64>,
    meter_count: u64,
    /// Kept only where a meter can leave the group.
    rows_of_meter: FxHashMap<u32, u32>,
    /// How often each number of Wh was read, from 0 to 65,535.
    counts: Vec<u32>,
    /// The same for all other numbers.
    outliers: FxHashMap<i32, u64>,
    /// The latest readings, which for a small group are all: they take less space than counts.
    uncounted: Vec<i32>,
}

impl Spread {
    fn merge(&mut self, other: Self) {
        for (place, bits) in other.meters {
            let word = self.meters.entry(place).or_default();
            self.meter_count += u64::from((bits & !*word).count_ones());
            *word |= bits;
        }
        self.counts.resize(self.counts.len().max(other.counts.len()), 0);
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count += more);
        other
            .outliers
            .into_iter()
            .for_each(|(wh, more)| *self.outliers.entry(wh).or_default() += more);
        self.uncounted.extend(other.uncounted);
        for (meter, more) in other.rows_of_meter {
            *self.rows_of_meter.entry(meter).or_default() += more;
        }
    }

    fn remove(&mut self, meter: u32, wh: i32) {
        if let Some(rows) = self.rows_of_meter.get_mut(&meter) {
            *rows -= 1;
            if *rows == 0 {
                *self.meters.entry(meter / 64).or_default() &= !(1 << (meter % 64));
                self.meter_count -= 1;
            }
        }
        if let Some(count) = self.counts.get_mut(wh as usize).filter(|count| **count > 0) {
            *count -= 1;
        } else if let Some(at) = self.uncounted.iter().position(|&other| other == wh) {
            self.uncounted.swap_remove(at);
        } else {
            *self.outliers.get_mut(&wh).expect("the row has been added") -= 1;
        }
    }

    fn add(&mut self, meter: u32, wh: i32) {
        let (word, bit) = (self.meters.entry(meter / 64).or_default(), 1 << (meter % 64));
        self.meter_count += u64::from(*word & bit == 0);
        *word |= bit;

        self.uncounted.push(wh);
        if self.uncounted.len() >= 1_024 {
            for wh in self.uncounted.drain(..) {
                let Ok(wh) = u16::try_from(wh).map(usize::from) else {
                    *self.outliers.entry(wh).or_default() += 1;
                    continue;
                };
                self.counts.resize(self.counts.len().max(wh + 1), 0);
                self.counts[wh] += 1;
            }
        }
    }
}
