//! Times each step that a gateway or a replica takes for a batch of meter readings, on one core and
//! with no network or disk. Each figure is the best of several rounds.
//!
//! `cargo run --release -p tallyfold-ingest --example saving [-- STEP]`
//!
//! Given a part of a step's name, it runs only that step and for longer, which suits a profiler.

use std::{error::Error, hint::black_box, sync::Arc, time::Instant};

use arrow::array::{
    ArrayRef, Decimal128Array, Int32Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use arrow::util::display::array_value_to_string;
use arrow_ipc::writer::StreamWriter;
use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random, seq::SliceRandom};
use rand_distr::LogNormal;
use tallyfold_codec::{BatchRows, Reader, Writer, digest};
use tallyfold_ingest::{Format, check};
use tallyfold_model::{Column, ColumnType, TableSpec, ZoneMap};

const BATCHES: usize = 200;
const ROUNDS: usize = 7;
const TARIFFS: [&str; 5] = ["standard", "night", "solar", "business", "social"];

type Outcome<T> = Result<T, Box<dyn Error>>;

fn main() -> Outcome<()> {
    if let Some(step) = std::env::args().nth(1) {
        return measure(&readings(2000, false)?, &step, 25 * ROUNDS);
    }
    for (meters, is_shuffled) in [(2000, false), (200, false), (2000, true)] {
        println!("{meters} meters{}", if is_shuffled { ", in a new order each time" } else { "" });
        measure(&readings(meters, is_shuffled)?, "", ROUNDS)?;
    }
    Ok(())
}

fn measure(batches: &[RecordBatch], wanted: &str, rounds: usize) -> Outcome<()> {
    let table = table();
    let schema = table.arrow_schema();
    let rows = batches.iter().map(RecordBatch::num_rows).sum::<usize>() as f64;
    let time = |name: &str, step: &dyn Fn(usize) -> Outcome<()>| {
        if !name.contains(wanted) {
            return Ok(());
        }
        let mut best_s = f64::MAX;
        for _ in 0..rounds {
            let began = Instant::now();
            (0..batches.len()).try_for_each(step)?;
            best_s = best_s.min(began.elapsed().as_secs_f64());
        }
        println!("  {name:<24}{:7.1} ns a row", best_s * 1e9 / rows);
        Outcome::Ok(())
    };

    for format in [Format::Arrow, Format::Csv, Format::Ndjson] {
        let name = format!("check {format:?}");
        if name.contains(wanted) {
            let bodies = batches.iter().map(|rows| body(rows, format));
            let bodies = bodies.collect::<Outcome<Vec<_>>>()?;
            time(&name, &|at| used(check(&table, format, &bodies[at], usize::MAX)?))?;
        }
    }
    time("extent", &|at| used(ZoneMap::of(&table, &batches[at])))?;
    time("digest", &|at| used(digest(&batches[at])))?;

    let copies = batches.iter().map(whole_copy).collect::<Outcome<Vec<_>>>()?;
    time("encode a whole copy", &|at| used(whole_copy(&batches[at])?))?;
    time("decode a whole copy", &|at| used(Reader::new(&copies[at]).rows(&schema, None)?))?;

    time("digest of a whole copy", &|at| {
        used(BatchRows::of(&copies[at]).digest(&schema, usize::MAX)?)
    })?;
    Ok(())
}

/// Keeps the compiler from dropping the work that made a value.
fn used<T>(value: T) -> Outcome<()> {
    black_box(value);
    Ok(())
}

fn whole_copy(rows: &RecordBatch) -> Outcome<Vec<u8>> {
    let mut writer = Writer::new();
    writer.rows(rows)?;
    Ok(writer.into_bytes())
}

fn table() -> TableSpec {
    let columns = [
        ("meter_id", ColumnType::BigInt),
        ("district", ColumnType::Text),
        ("feeder", ColumnType::Int),
        ("tariff", ColumnType::Text),
        ("ts", ColumnType::Timestamp),
        ("kwh", ColumnType::Decimal { precision: 12, scale: 3 }),
    ];
    let column =
        |(name, column_type): (&str, _)| Column { name: name.into(), column_type, nullable: true };
    TableSpec {
        name: "readings".into(),
        columns: columns.map(column).into(),
        time_column: Some(4),
        cluster_by: Some(1),
        retention: None,
        placement: Default::default(),
        primary_key: None,
        expiry: Default::default(),
        declared: Default::default(),
    }
}

struct Meter {
    id: i64,
    feeder: i32,
    tariff: &'static str,
    level_wh: f64,
}

/// One collector's batches. Of the readings, 2% are missing and 3% are zero.
fn readings(meters: i32, is_shuffled: bool) -> Outcome<Vec<RecordBatch>> {
    let mut random = Random::seed_from_u64(1);
    let level = LogNormal::new(5.5, 0.6)?;
    let noise = LogNormal::new(0.0, 0.5)?;
    let meter = |place| Meter {
        id: random.random_range(1..40_000_000),
        feeder: 7000 + place / 800,
        tariff: TARIFFS[random.random_range(0..TARIFFS.len())],
        level_wh: random.sample(level),
    };
    let meters: Vec<_> = (0..meters).map(meter).collect();
    let batch = |turn: usize| {
        let mut read: Vec<_> = meters.iter().filter(|_| random.random_bool(0.98)).collect();
        if is_shuffled {
            read.shuffle(&mut random);
        }
        let micros = (1_800_000_000 + 20 * turn as i64) * 1_000_000;
        let wh = read.iter().map(|meter| match random.random_bool(0.97) {
            true => (meter.level_wh * random.sample(noise)) as i128,
            false => 0,
        });
        let columns: Vec<ArrayRef> = vec![
            Arc::new(Int64Array::from_iter_values(read.iter().map(|meter| meter.id))),
            Arc::new(StringArray::new_repeated("d07", read.len())),
            Arc::new(Int32Array::from_iter_values(read.iter().map(|meter| meter.feeder))),
            Arc::new(StringArray::from_iter_values(read.iter().map(|meter| meter.tariff))),
            Arc::new(TimestampMicrosecondArray::from_value(micros, read.len())),
            Arc::new(Decimal128Array::from_iter_values(wh).with_precision_and_scale(12, 3)?),
        ];
        Ok(RecordBatch::try_new(table().arrow_schema(), columns)?)
    };
    (0..BATCHES).map(batch).collect()
}

fn body(rows: &RecordBatch, format: Format) -> Outcome<Bytes> {
    if format == Format::Arrow {
        let mut writer = StreamWriter::try_new(Vec::new(), rows.schema_ref())?;
        writer.write(rows)?;
        return Ok(writer.into_inner()?.into());
    }
    let fields = rows.schema_ref().fields();
    let mut lines = Vec::new();
    if format == Format::Csv {
        lines.push(Vec::from_iter(fields.iter().map(|field| field.name().as_str())).join(","));
    }
    for row in 0..rows.num_rows() {
        let mut values = Vec::new();
        for (field, column) in fields.iter().zip(rows.columns()) {
            let value = array_value_to_string(column, row)?;
            values.push(match format {
                Format::Csv => value,
                _ if field.data_type().is_numeric() => format!("{:?}:{value}", field.name()),
                _ => format!("{:?}:{value:?}", field.name()),
            });
        }
        let line = values.join(",");
        lines.push(if format == Format::Csv { line } else { format!("{{{line}}}") });
    }
    Ok(lines.join("\n").into())
}
