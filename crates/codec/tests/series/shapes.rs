//! The batches of real metering systems, and a sender and a receiver to pass them between.

use std::sync::Arc;

use arrow::{array::*, datatypes::SchemaRef};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random, seq::SliceRandom};
use rand_distr::StandardNormal;
use tallyfold_codec::{
    BatchMetadata, Batches, Block, Decoded, DeltaStream, LabelSearch, Labels, NumberedRows,
    PagedDictionary, Reader, Writer, digest,
};
use tallyfold_model::TimeSpan;

pub const TIME: usize = 4;
const ROUND_MICROS: i64 = 900_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Order {
    /// Each round is a batch, with its meters in their usual order.
    Steady,
    Shuffled,
    /// So many rounds are a batch, meter by meter.
    Concentrated(usize),
    /// Batches of 2,000 rows as they arrive. Each meter has its own moment in a round.
    Phased,
    /// The same, but each meter comes at any moment.
    Random,
}

#[derive(Clone, Copy)]
pub enum Place {
    First,
    Last,
    /// Just before its meter's new reading.
    Beside,
}

/// One more column.
#[derive(Clone, Copy, PartialEq)]
pub enum Extra {
    /// One of five texts, which is drawn anew for one reading in 50.
    Status,
    /// Whether that is the first of the five.
    Flag,
    /// The energy that three meters in ten feed back. The others have NULL.
    Export,
    /// The reactive energy, as a double that has been a float.
    Float,
}

#[derive(Clone, Copy)]
pub struct Shape<'a> {
    pub producers: usize,
    /// Of each producer.
    pub meters: usize,
    pub rounds: usize,
    pub order: Order,
    /// If it is not 0, a row has the time of its arrival, to this precision.
    pub clock_micros: i64,
    /// Whether there are also reactive energy, a voltage, a register and a quality flag.
    pub is_wide: bool,
    /// Each value in Wh is multiplied by this.
    pub scale: i64,
    /// The share of the rows that is negative, of those with a wrong clock, and of those from a new meter.
    pub oddities: f64,
    /// The earlier readings that come again, as a share of a batch's own, and where they stand in it.
    pub corrections: (f64, Place),
    pub extra: Option<Extra>,
    /// The readings of real meters, in Wh. Without any, they are lognormal.
    pub homes: &'a [Vec<i64>],
}

#[derive(Clone)]
struct Meter {
    id: i64,
    feeder: i32,
    phase_micros: i64,
    level: f64,
    home: usize,
    first_reading: usize,
    register: i64,
    status: usize,
}

#[derive(Clone)]
struct Reading {
    arrival_micros: i64,
    id: i64,
    feeder: i32,
    micros: i64,
    wh: i64,
    reactive: i64,
    volts: f64,
    register: i64,
    quality: i32,
    status: usize,
}

impl Shape<'_> {
    pub const PLAIN: Self = Self {
        producers: 3,
        meters: 2000,
        rounds: 48,
        order: Order::Steady,
        clock_micros: 0,
        is_wide: false,
        scale: 1,
        oddities: 0.0,
        corrections: (0.0, Place::Last),
        extra: None,
        homes: &[],
    };

    /// Each producer's batches.
    pub fn batches(&self) -> Vec<Vec<RecordBatch>> {
        (0..self.producers)
            .map(|it| self.batches_of(&mut Random::seed_from_u64(it as u64)))
            .collect()
    }

    fn is_topic(&self) -> bool {
        matches!(self.order, Order::Phased | Order::Random)
    }

    fn batches_of(&self, random: &mut Random) -> Vec<RecordBatch> {
        let first_feeder = random.random_range(0..50_000);
        let mut meters = Vec::from_iter((0..self.meters as i32).map(|place| Meter {
            id: random.random_range(1..40_000_000),
            feeder: if self.is_topic() {
                random.random_range(0..50_000)
            } else {
                first_feeder + place / 800
            },
            phase_micros: random.random_range(0..ROUND_MICROS),
            level: 150.0 * (0.6 * random.sample::<f64, _>(StandardNormal)).exp(),
            home: random.random_range(0..self.homes.len().max(1)),
            first_reading: 96 * random.random_range(0..49),
            register: random.random_range(0..50_000_000),
            status: place as usize % 5,
        }));
        let at_once = if let Order::Concentrated(rounds) = self.order { rounds } else { 1 };
        let mut batches = Vec::new();
        for first in (0..self.rounds).step_by(at_once) {
            let mut rows = Vec::new();
            for meter in &mut meters {
                rows.extend((first..first + at_once).filter_map(|it| self.read(meter, it, random)));
            }
            match self.order {
                Order::Shuffled => rows.shuffle(random),
                Order::Phased | Order::Random => rows.sort_by_key(|row| row.arrival_micros),
                Order::Steady | Order::Concentrated(_) => {}
            }
            let batch_rows = if self.is_topic() { 2000 } else { usize::MAX };
            for rows in rows.chunks(batch_rows) {
                batches.push(self.batch(&self.corrected(rows.to_vec(), &meters, first, random)));
            }
        }
        batches
    }

    fn corrected(
        &self,
        mut rows: Vec<Reading>,
        meters: &[Meter],
        round: usize,
        random: &mut Random,
    ) -> Vec<Reading> {
        let (share, place) = self.corrections;
        for _ in 0..(share * rows.len() as f64).round() as usize * round.min(1) {
            let (meter, round) =
                (random.random_range(..meters.len()), random.random_range(..round));
            let Some(row) = self.read(&mut meters[meter].clone(), round, random) else { continue };
            let at = match place {
                Place::First => Some(0),
                Place::Last => None,
                Place::Beside => rows.iter().position(|it| it.id == row.id),
            };
            rows.insert(at.unwrap_or(rows.len()), row);
        }
        rows
    }

    fn read(&self, meter: &mut Meter, round: usize, random: &mut Random) -> Option<Reading> {
        let [noise, ratio, ripple]: [f64; 3] = [(); 3].map(|()| random.sample(StandardNormal));
        let wh = match self.homes.get(meter.home) {
            Some(home) => home[(meter.first_reading + round) % home.len()],
            None if random.random_bool(0.03) => 0,
            None => (meter.level * (0.5 * noise).exp() + 0.5) as i64,
        };
        meter.register += wh;
        if self.extra.is_some() && random.random_bool(0.02) {
            meter.status = random.random_range(0..5);
        }
        if self.order == Order::Random {
            meter.phase_micros = random.random_range(0..ROUND_MICROS);
        }
        let due_micros = 1_800_000_000_000_000 + round as i64 * ROUND_MICROS;
        let phase_micros = if self.is_topic() { meter.phase_micros } else { 0 };
        let arrival_micros = due_micros + phase_micros + random.random_range(0..4_000_000);
        let micros = arrival_micros
            .checked_div(self.clock_micros)
            .map_or(due_micros, |it| it * self.clock_micros);
        let [is_negative, is_unset, is_new] = [(); 3].map(|()| random.random_bool(self.oddities));
        let is_missing = random.random_bool(0.02);
        (!is_missing).then(|| Reading {
            arrival_micros,
            id: if is_new { random.random_range(1..40_000_000) } else { meter.id },
            feeder: meter.feeder,
            micros: if is_unset { 0 } else { micros },
            wh: self.scale * if is_negative { -wh } else { wh },
            reactive: (wh as f64 * (0.1 + (meter.id % 40) as f64 / 100.0) * (0.2 * ratio).exp())
                as i64,
            volts: (2290.0 + (meter.id % 60) as f64 + 5.0 * ripple).round() / 10.0,
            register: meter.register,
            status: meter.status,
            quality: if random.random_bool(0.01) { 1 << random.random_range(0..4) } else { 0 },
        })
    }

    fn batch(&self, rows: &[Reading]) -> RecordBatch {
        macro_rules! column {
            ($array:ty, $make:expr) => {
                Arc::new(<$array>::from_iter_values(rows.iter().map($make))) as ArrayRef
            };
        }
        let tariffs = ["standard", "night", "solar", "business", "social"];
        let mut columns = vec![
            column!(Int64Array, |row| row.id),
            column!(StringArray, |row| format!("d{:02}", row.feeder / 500)),
            column!(Int32Array, |row| row.feeder),
            column!(StringArray, |row| tariffs[row.id as usize % 5]),
            column!(TimestampMicrosecondArray, |row| row.micros),
            column!(Decimal128Array, |row| row.wh.into()),
        ];
        if self.is_wide {
            columns.extend([
                column!(Decimal128Array, |row| row.reactive.into()),
                column!(Float64Array, |row| row.volts),
                column!(Decimal128Array, |row| row.register.into()),
                column!(Int32Array, |row| row.quality),
            ]);
        }
        let statuses = ["valid", "estimated", "substituted", "suspect", "outage"];
        let export = |row: &Reading| (row.id % 10 < 3).then_some(row.reactive);
        columns.extend(self.extra.map(|extra| match extra {
            Extra::Status => column!(StringArray, |row| statuses[row.status]),
            Extra::Flag => {
                Arc::new(BooleanArray::from_iter(rows.iter().map(|row| row.status == 0)))
            }
            Extra::Export => Arc::new(Int64Array::from_iter(rows.iter().map(export))),
            Extra::Float => column!(Float64Array, |row| (row.reactive as f32 / 1000.0).into()),
        }));
        let named = columns.into_iter().enumerate().map(|(at, it)| (at.to_string(), it, true));
        RecordBatch::try_from_iter_with_nullable(named).unwrap()
    }
}

/// Some producers' batches, one of each in turn.
pub fn in_turn(producers: &[Vec<RecordBatch>]) -> Vec<RecordBatch> {
    let turns = 0..producers.iter().map(Vec::len).min().unwrap();
    turns.flat_map(|turn| producers.iter().map(move |own| own[turn].clone())).collect()
}

pub fn copy_of(rows: &RecordBatch) -> Vec<u8> {
    let mut out = Writer::new();
    out.rows(rows).unwrap();
    out.into_bytes()
}

/// The labels that a search finds in some batches.
pub fn labels_in(batches: &[RecordBatch], time_column: Option<usize>) -> Option<Labels> {
    let mut search = LabelSearch::new(batches[0].schema(), time_column, time_column.as_slice());
    batches.iter().for_each(|rows| search.add(&copy_of(rows)).unwrap());
    search.labels()
}

/// One end of a stream.
pub struct End {
    pub schema: SchemaRef,
    pub dictionary: PagedDictionary,
    pub stream: DeltaStream,
    /// The stream from which series that are new to this one take their predictions.
    pub donor: Option<DeltaStream>,
}

/// A delta, and the page that goes with it.
#[derive(Clone)]
pub struct Message {
    pub coded: Vec<u8>,
    pub page: Option<Vec<u8>>,
}

impl Message {
    pub fn bytes(&self) -> usize {
        self.coded.len() + self.page.as_ref().map_or(0, Vec::len)
    }
}

impl End {
    pub const LIMIT_BYTES: usize = 8 << 20;

    pub fn new(labels: Labels, schema: &SchemaRef) -> Self {
        let dictionary = PagedDictionary::new(labels, schema).unwrap();
        Self {
            schema: schema.clone(),
            dictionary,
            stream: DeltaStream::within(Self::LIMIT_BYTES),
            donor: None,
        }
    }

    pub fn send(&mut self, copy: &[u8]) -> Message {
        let rows = NumberedRows::of(copy, &self.schema, &mut self.dictionary, usize::MAX);
        let mut rows = rows.unwrap().unwrap();
        let page = rows.new_page.take();
        Message {
            coded: self.stream.encode(rows, &self.dictionary, self.donor.as_ref()).unwrap(),
            page,
        }
    }

    pub fn receive(&mut self, message: &Message) -> tallyfold_model::Result<Decoded> {
        message.page.iter().try_for_each(|page| self.dictionary.add_page(page))?;
        self.stream.decode(&message.coded, &self.schema, &self.dictionary, self.donor.as_ref())
    }

    /// Passes some rows to a receiver, checks that they come back, and gives the bytes that it took.
    pub fn pass(&mut self, receiver: &mut Self, rows: &RecordBatch) -> usize {
        let message = self.send(&copy_of(rows));
        let Decoded::Copy(copy) = receiver.receive(&message).unwrap() else {
            panic!("it lacks pages")
        };
        assert_eq!(
            digest(&Reader::new(&copy).rows(rows.schema_ref(), None).unwrap()),
            digest(rows)
        );
        message.bytes()
    }
}

/// Unfilled space for some batches.
pub fn space_for(batches: &[RecordBatch]) -> Batches {
    let metadata = |rows: &RecordBatch| BatchMetadata {
        rows: rows.num_rows(),
        times: TimeSpan::of(rows.column(TIME)),
    };
    Batches::new(batches.iter().map(metadata).collect()).unwrap()
}

pub fn block_of(batches: &[RecordBatch]) -> Block {
    Block::write(&filled(batches), 1 << 19).unwrap()
}

pub fn filled(batches: &[RecordBatch]) -> Batches {
    let mut space = space_for(batches);
    (0..).zip(batches).for_each(|(at, rows)| space.fill_from_copy(at, &copy_of(rows)).unwrap());
    space
}
