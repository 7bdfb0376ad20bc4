//! Times each kind of state on meter readings, on one core:
//! `cargo run --release -p tallyfold-summary --example speed`.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use arrow::{
    array::{ArrayRef, Decimal128Array, Float64Array, Int64Array},
    compute::concat,
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rand_distr::LogNormal;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;
use tallyfold_summary::{Fraction, States, Statistic};

const ROWS: usize = 4_800_000;
const BATCH_ROWS: usize = 8000;
const METERS: usize = 400_000;
/// A collector's meters are all of one group, and their readings come together.
const RUN_ROWS: usize = 200;

fn main() -> Result<()> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(0);
    let ids: Vec<i64> = (0..METERS).map(|_| random.random_range(0..40_000_000)).collect();
    let meters: ArrayRef = Arc::new(Int64Array::from(ids.repeat(ROWS / METERS)));
    let level = LogNormal::new(5.5, 0.9).expect("the spread is positive");
    let readings: Float64Array =
        (0..ROWS).map(|_| random.random_bool(0.98).then(|| random.sample(level))).collect();
    let kwh: Decimal128Array = readings.unary(|reading| reading as i128);
    let kwh: ArrayRef = Arc::new(kwh.with_precision_and_scale(12, 3).expect("it is a valid type"));
    let doubles: ArrayRef = Arc::new(readings);
    let median = Statistic::ApproxQuantile(Fraction::new(0.5)?);

    let in_runs: Vec<_> = (0..ROWS).map(|row| row / RUN_ROWS % 100).collect();
    let mixed: Vec<_> = (0..ROWS).map(|row| ids[row % METERS] as usize % 100).collect();
    let cells: Vec<_> = (0..ROWS).map(|row| row / RUN_ROWS % 2400).collect();
    println!("ns a row into 100 groups | ms for 2,400 groups of 2,000 rows");
    println!("in runs   mixed | merge finish encode decode  B/group");
    for (statistic, values) in [
        (Statistic::Count, &kwh),
        (Statistic::VarSamp, &kwh),
        (Statistic::ApproxCountDistinct, &meters),
        (median.clone(), &kwh),
        (Statistic::VarSamp, &doubles),
        (median, &doubles),
        (Statistic::CountDistinct, &meters),
        (Statistic::ApproxTopK(10), &kwh),
    ] {
        for groups in [&in_runs, &mixed] {
            let runs = [(); 5].map(|()| fold(&statistic, groups, values).map(|(_, took)| took));
            let fastest = runs.into_iter().flatten().min().unwrap_or_default();
            print!("{:7.1} ", fastest.as_nanos() as f64 / ROWS as f64);
        }
        time_cells(&statistic, &fold(&statistic, &cells, values)?.0, values)?;
        println!("  {statistic:?} of {}", values.data_type());
    }
    Ok(())
}

/// The states, and the time spent in `add`.
fn fold(statistic: &Statistic, groups: &[usize], values: &ArrayRef) -> Result<(States, Duration)> {
    let mut states = States::new(statistic.kind(), values.data_type())?;
    states.resize(groups.iter().max().map_or(0, |last| last + 1));
    let mut took = Duration::ZERO;
    for (batch, groups) in groups.chunks(BATCH_ROWS).enumerate() {
        // Fresh copies are in the cache, as a batch is that a scan has just decoded.
        let (groups, values) = (groups.to_vec(), values.slice(batch * BATCH_ROWS, groups.len()));
        let values = concat(&[&values, &values.slice(0, 0)]).expect("they are of one type");
        let start = Instant::now();
        states.add(&groups, &values)?;
        took += start.elapsed();
    }
    Ok((states, took))
}

fn time_cells(statistic: &Statistic, states: &States, values: &ArrayRef) -> Result<()> {
    let all: Vec<_> = (0..states.len()).collect();
    let pairs: Vec<_> = all.iter().map(|&group| (group, group)).collect();
    let (bytes, encode_ms) = timed(|| {
        let mut writer = Writer::new();
        states.encode(&all, &mut writer);
        Ok(writer.into_bytes())
    })?;
    let (mut ours, decode_ms) = timed(|| {
        States::decode(states.kind(), values.data_type(), all.len(), &mut Reader::new(&bytes))
    })?;
    let (_, merge_ms) = timed(|| ours.merge(states, &pairs))?;
    let (_, finish_ms) = timed(|| ours.finish(statistic, &all))?;
    let bytes_each = bytes.len() as f64 / all.len() as f64;
    print!("| {merge_ms:5.1} {finish_ms:6.1} {encode_ms:6.1} {decode_ms:6.1} {bytes_each:8.1}");
    Ok(())
}

/// The last result of three runs, and the milliseconds that the fastest took.
fn timed<T>(mut work: impl FnMut() -> Result<T>) -> Result<(T, f64)> {
    let mut fastest = f64::INFINITY;
    let mut run = || {
        let start = Instant::now();
        let result = work();
        fastest = fastest.min(start.elapsed().as_secs_f64() * 1e3);
        result
    };
    let last = run().and_then(|_| run()).and_then(|_| run())?;
    Ok((last, fastest))
}
