//! Ten million rows of the benchmark's web log, which has no series.
//!
//! As narrow integers, texts and statuses are dictionary codes, latencies are hundredths, times are
//! milliseconds into the hour, and NULL is 0. The dictionaries, 20 KB, are not counted.

use std::collections::BTreeMap;
use std::hash::Hash;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::{LogNormal, Zipf};
use rustc_hash::FxHashMap;

use crate::meters::add;
use crate::{Column, Format, scan, show, timed};

pub const ROWS: usize = 10_000_000;
pub const START_MICROS: i64 = 1_800_000_000_000_000;

const SERVICE: usize = 1;
const ENDPOINT: usize = 3;
const STATUS: usize = 4;
const LATENCY: usize = 6;
const SIZE: usize = 7;

#[derive(Default)]
pub struct Log {
    pub micros: Vec<i64>,
    pub service: Vec<&'static str>,
    pub host: Vec<&'static str>,
    pub endpoint: Vec<&'static str>,
    pub status: Vec<i32>,
    pub user: Vec<Option<i64>>,
    pub latency: Vec<Option<f64>>,
    pub size: Vec<i32>,
}

pub fn generate() -> Log {
    let names = |count, name: fn(usize) -> String| -> Vec<&'static str> {
        (0..count).map(|nth| &*name(nth).leak()).collect()
    };
    let services = names(20, |n| format!("service-{n:02}"));
    let hosts = names(200, |n| format!("web-{n:03}.example.com"));
    let endpoints = names(500, |n| format!("/api/v1/resource-{n:03}/items"));
    let shares =
        [(200, 850), (204, 30), (301, 20), (304, 50), (400, 10), (404, 25), (500, 10), (503, 5)];
    let statuses: Vec<i32> = shares.iter().flat_map(|&(status, n)| vec![status; n]).collect();
    let popularity = Zipf::new(500.0, 1.0).unwrap();
    let latency = LogNormal::new(3f64, 1.0).unwrap();
    let size = LogNormal::new(8f64, 1.2).unwrap();

    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut log = Log::default();
    for row in 0..ROWS as i64 {
        let endpoint = random.sample(popularity) as usize - 1;
        let hundredths = (random.sample(latency) * 100.0).ceil().min(1e6);
        // Twenty producers' batches of 2,000 rows share each 3.6 s.
        log.micros
            .push(START_MICROS + (row / 40_000 * 3_600 + random.random_range(0..3_600)) * 1_000);
        log.service.push(services[endpoint % 20]);
        log.host.push(hosts[endpoint % 20 * 10 + random.random_range(0..10)]);
        log.endpoint.push(endpoints[endpoint]);
        log.status.push(statuses[random.random_range(0..1_000)]);
        log.user.push(random.random_bool(0.9).then(|| random.random_range(1..=1_000_000)));
        log.latency.push(random.random_bool(0.99).then_some(hundredths / 100.0));
        log.size.push(random.sample(size) as i32);
    }
    log.micros.chunks_mut(2_000).for_each(|batch| batch.sort_unstable());
    log
}

fn codes<T: Copy + Eq + Hash>(values: &[T]) -> Column {
    let mut dictionary = FxHashMap::default();
    let code = |&value| {
        let next = dictionary.len() as u16;
        *dictionary.entry(value).or_insert(next)
    };
    Column::U16(values.iter().map(code).collect())
}

fn hundredths(latency: Option<f64>) -> u32 {
    latency.map_or(0, |latency| (latency * 100.0 + 0.5) as u32)
}

fn lay_out(log: &Log) -> [Column; 8] {
    [
        Column::U32(log.micros.iter().map(|it| ((it - START_MICROS) / 1_000) as u32).collect()),
        codes(&log.service),
        codes(&log.host),
        codes(&log.endpoint),
        codes(&log.status),
        Column::U32(log.user.iter().map(|user| user.unwrap_or(0) as u32).collect()),
        Column::U32(log.latency.iter().map(|&latency| hundredths(latency)).collect()),
        Column::U32(log.size.iter().map(|&size| size as u32).collect()),
    ]
}

/// The counts and sums of an answer's groups, without their keys.
pub fn answer(groups: impl IntoIterator<Item = [u64; 2]>) -> Vec<[u64; 2]> {
    let mut groups: Vec<_> = groups.into_iter().filter(|&[count, _]| count > 0).collect();
    groups.sort_unstable();
    groups
}

pub fn truth<K: Ord>(row: impl Fn(usize) -> (K, [u64; 2])) -> Vec<[u64; 2]> {
    let mut groups = BTreeMap::new();
    (0..ROWS).map(row).for_each(|(key, more)| add(groups.entry(key).or_default(), more));
    answer(groups.into_values())
}

pub fn trial<F: Format>(form: &str, format: &F, log: &Log) {
    let (columns, lay_out_ns) = timed(3, || lay_out(log));
    let ((bytes, length), write_ns) = timed(3, || format.write(&columns));
    show(form, "log: B a row", length as f64 / ROWS as f64);
    show(form, "log: laying out, ns a row", lay_out_ns / ROWS as f64);
    show(form, "log: encoding, ns a row", write_ns / ROWS as f64);
    let file = format.open(&bytes);

    scan(form, "count by status", ROWS, &truth(|at| (log.status[at], [1, 0])), || {
        let mut groups = [[0; 2]; 8];
        format.scan(&file, &[STATUS], 0..ROWS, &mut |_, it| {
            it[0].u16s().iter().for_each(|&key| groups[usize::from(key)][0] += 1);
        });
        answer(groups)
    });
    let sized = |at: usize| [1, log.size[at] as u64];
    scan(form, "sums by service", ROWS, &truth(|at| (log.service[at], sized(at))), || {
        let mut groups = [[0; 2]; 20];
        format.scan(&file, &[SERVICE, SIZE], 0..ROWS, &mut |_, it| {
            for (&key, &size) in it[0].u16s().iter().zip(it[1].u32s()) {
                add(&mut groups[usize::from(key)], [1, size.into()]);
            }
        });
        answer(groups)
    });
    let by_both = truth(|at| ((log.service[at], log.status[at]), sized(at)));
    scan(form, "sums by service and status", ROWS, &by_both, || {
        let mut groups = [[0; 2]; 160];
        format.scan(&file, &[SERVICE, STATUS, SIZE], 0..ROWS, &mut |_, it| {
            for ((&a, &b), &size) in it[0].u16s().iter().zip(it[1].u16s()).zip(it[2].u32s()) {
                add(&mut groups[usize::from(a * 8 + b)], [1, size.into()]);
            }
        });
        answer(groups)
    });
    let timed = |at: usize| [log.latency[at].is_some().into(), hundredths(log.latency[at]).into()];
    scan(
        form,
        "mean latency by endpoint",
        ROWS,
        &truth(|at| (log.endpoint[at], timed(at))),
        || {
            let mut groups = [[0; 2]; 500];
            format.scan(&file, &[ENDPOINT, LATENCY], 0..ROWS, &mut |_, it| {
                for (&key, &latency) in it[0].u16s().iter().zip(it[1].u32s()) {
                    add(&mut groups[usize::from(key)], [(latency != 0).into(), latency.into()]);
                }
            });
            answer(groups)
        },
    );
}
