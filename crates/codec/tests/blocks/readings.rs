//! Batches in every shape that a block must cope with, with columns of every type at every level.

use std::{collections::BTreeSet, sync::Arc};

use arrow::{
    array::*,
    compute::{max, min},
    datatypes::TimestampMicrosecondType,
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random, seq::SliceRandom};
use tallyfold_codec::{BatchMetadata, BatchRows, Batches, Block, BlockReader, Writer, digest};
use tallyfold_model::{Result, TimeSpan};

pub const METER: usize = 0;
pub const TARIFF: usize = 1;
pub const TIME: usize = 6;
pub const WH: usize = 7;
pub const COUNTER: usize = 8;
pub const STATE: usize = 9;
pub const VOLTS: usize = 10;
pub const COLUMNS: usize = 14;
pub const HOUR: i64 = 3_600_000_000;

/// A meter's number, a round, and a time.
type Row = (i64, i64, i64);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Order {
    ByTime,
    ByMeter,
    Shuffled,
    /// Meters are drawn at random, some far more often than others, as a site's visitors are.
    Drawn,
}

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub producers: i64,
    pub meters_each: i64,
    pub batches_each: i64,
    /// How many times a batch reads each meter.
    pub rounds: i64,
    pub round_micros: i64,
    pub order: Order,
    pub has_own_times: bool,
    pub missing_share: f64,
    pub null_share: f64,
    pub late_share: f64,
    /// Whether some meters come late, leave early, or change their tariff.
    pub has_churn: bool,
}

impl Shape {
    pub const STEADY: Self = Self {
        producers: 1,
        meters_each: 300,
        batches_each: 100,
        rounds: 1,
        round_micros: HOUR / 50,
        order: Order::ByTime,
        has_own_times: false,
        missing_share: 0.02,
        null_share: 0.0,
        late_share: 0.0,
        has_churn: false,
    };

    pub fn any(seed: u64) -> Self {
        let random = &mut Random::seed_from_u64(seed);
        fn one_of<T: Copy>(random: &mut Random, all: &[T]) -> T {
            all[random.random_range(0..all.len())]
        }
        use Order::{ByMeter, ByTime, Drawn, Shuffled};
        Self {
            producers: one_of(random, &[1, 1, 3]),
            meters_each: one_of(random, &[1, 7, 40, 130]),
            batches_each: one_of(random, &[1, 3, 12, 45]),
            rounds: one_of(random, &[1, 1, 4]),
            round_micros: one_of(random, &[1, HOUR / 90, 5 * HOUR]),
            order: one_of(random, &[ByTime, ByTime, ByMeter, Shuffled, Drawn]),
            has_own_times: random.random_bool(0.2),
            missing_share: one_of(random, &[0.0, 0.03, 0.6]),
            null_share: one_of(random, &[0.0, 0.0, 0.1, 1.0]),
            late_share: one_of(random, &[0.0, 0.1]),
            has_churn: random.random_bool(0.3),
        }
    }

    /// Each producer's batches, one producer after another.
    pub fn batches(self, seed: u64) -> Vec<RecordBatch> {
        let random = &mut Random::seed_from_u64(seed);
        let turns = 0..self.producers * self.batches_each;
        turns
            .map(|turn| self.batch(turn / self.batches_each, turn % self.batches_each, random))
            .collect()
    }

    fn batch(self, producer: i64, serial: i64, random: &mut Random) -> RecordBatch {
        let late = i64::from(random.random_bool(self.late_share)) * random.random_range(1..48);
        let mut rows = Vec::new();
        for round in serial * self.rounds..(serial + 1) * self.rounds {
            for place in 0..self.meters_each {
                let is_away = self.has_churn && place % 9 == (3 * serial / self.batches_each) + 1;
                if rows.is_empty() || !is_away && !random.random_bool(self.missing_share) {
                    let drawn = random.random_range(0..self.meters_each).pow(2) / self.meters_each;
                    let place = if self.order == Order::Drawn { drawn } else { place };
                    let jitter = i64::from(self.has_own_times) * random.random_range(0..999_999);
                    let time = round * self.round_micros - late * HOUR + jitter;
                    rows.push((producer * self.meters_each + place, round, time));
                }
            }
        }
        match self.order {
            Order::ByMeter => rows.sort_unstable(),
            Order::Shuffled => rows.shuffle(random),
            Order::ByTime | Order::Drawn => {}
        }
        self.columns(&rows, serial, random)
    }

    fn columns(self, rows: &[Row], serial: i64, random: &mut Random) -> RecordBatch {
        let attribute =
            |nulls: i64| rows.iter().map(move |row| (row.0 % nulls != 3).then_some(row.0));
        let mut measure = |value: &dyn Fn(&Row, i64) -> i64| -> Vec<Option<i64>> {
            let mut each = |row| {
                let value = value(row, random.random_range(0..1000));
                (!random.random_bool(self.null_share)).then_some(value)
            };
            rows.iter().map(&mut each).collect()
        };
        let has_changed = |meter: i64| self.has_churn && meter % 11 == 0 && serial > 5;
        let tariff =
            |meter: i64| "é".repeat((meter % 5) as usize + usize::from(has_changed(meter)));
        let odd = [f64::NAN, -0.0, 0.0, 0.1, f64::INFINITY];
        let decimals = |values: Vec<Option<i64>>, shift: u32, digits: u8| {
            let values = values.into_iter().map(|value| value.map(|it| i128::from(it) << shift));
            Arc::new(
                Decimal128Array::from_iter(values).with_precision_and_scale(digits, 2).unwrap(),
            )
        };
        let states = measure(&|_, chance| chance % 6).into_iter();
        let volts = measure(&|_, chance| chance).into_iter();
        let columns: [ArrayRef; COLUMNS] = [
            Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.0.pow(3) * 7919))),
            Arc::new(StringArray::from_iter(attribute(7).map(|meter| meter.map(tariff)))),
            Arc::new(Date32Array::from_iter(attribute(5).map(|it| it.map(|it| -it as i32 / 4)))),
            Arc::new(BooleanArray::from_iter(attribute(4).map(|it| it.map(|it| it % 3 == 0)))),
            Arc::new(Float64Array::from_iter(
                attribute(6).map(|it| it.map(|it| odd[it as usize % 5])),
            )),
            decimals(attribute(8).collect(), 90, 38),
            Arc::new(TimestampMicrosecondArray::from_iter_values(rows.iter().map(|row| row.2))),
            decimals(measure(&|row, chance| chance * (row.0 % 13 + 1) - 200), 0, 12),
            Arc::new(Int64Array::from(measure(&|row, chance| {
                (row.0 << 44) + row.1 * 2000 + chance
            }))),
            Arc::new(StringArray::from_iter(
                states.map(|it| it.map(|it| "ok".repeat(it as usize))),
            )),
            Arc::new(Float64Array::from_iter(volts.map(|it| it.map(|it| it as f64 / 8.0)))),
            decimals(measure(&|_, chance| chance), if serial == 2 { 70 } else { 0 }, 38),
            Arc::new(Int32Array::from_value(serial as i32, rows.len())),
            Arc::new(Int32Array::new_null(rows.len())),
        ];
        RecordBatch::try_from_iter_with_nullable(columns.map(|column| ("", column, true))).unwrap()
    }
}

pub fn copy_of(rows: &RecordBatch) -> Vec<u8> {
    let mut out = Writer::new();
    out.rows(rows).unwrap();
    out.into_bytes()
}

pub fn capacity_for<'a>(batches: impl IntoIterator<Item = &'a RecordBatch>) -> Batches {
    let batch_metadata = batches.into_iter().map(|rows| {
        let times =
            rows.columns().iter().find_map(|it| it.as_primitive_opt::<TimestampMicrosecondType>());
        let times =
            times.and_then(|times| Some(TimeSpan { first: min(times)?, last: max(times)? }));
        BatchMetadata { rows: rows.num_rows(), times }
    });
    Batches::new(batch_metadata.collect()).unwrap()
}

pub fn write(batches: &[RecordBatch], tile_rows: usize) -> Result<Block> {
    let mut space = capacity_for(batches);
    for (at, rows) in batches.iter().enumerate().rev() {
        space.fill_from_copy(at, &copy_of(rows))?;
    }
    let block = Block::write(&space, tile_rows)?;
    // No sound block may fail its verification.
    let reader = BlockReader::untyped(&block.head, Arc::new(block.body.clone())).unwrap();
    let mut restored = capacity_for(batches);
    assert!(reader.read_back(&mut restored).unwrap());
    for (at, rows) in
        batches.iter().enumerate().filter(|(_, it)| it.num_columns() == reader.columns())
    {
        let back = BatchRows::Among(&restored, at);
        assert_eq!(back.digest(rows.schema_ref(), usize::MAX).unwrap(), digest(rows));
    }
    for (column, hashes) in &block.keys {
        let found = reader.key_hashes(*column).unwrap().unwrap();
        assert_eq!(BTreeSet::from_iter(&found), BTreeSet::from_iter(hashes));
    }
    Ok(block)
}

pub fn open(block: &Block, like: &RecordBatch) -> Arc<BlockReader> {
    let all = Vec::from_iter(0..like.num_columns());
    BlockReader::new(&block.head, Arc::new(block.body.clone()), like.schema_ref(), &all).unwrap()
}
