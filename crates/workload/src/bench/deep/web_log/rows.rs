//! The requests of a web service, as 20 load balancers log them.
//!
//! Nothing here is a series: each row has its own millisecond, and its columns are drawn afresh.
//! A batch is a function of the seed and its number, so whoever checks an answer makes it again.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, Float64Array, Int32Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use arrow::error::ArrowError;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::{LogNormal, Zipf};

/// The table, as `CREATE TABLE` has it after the name.
pub const DEFINITION: &str = "(ts TIMESTAMP NOT NULL, service TEXT NOT NULL, host TEXT NOT NULL, \
    endpoint TEXT NOT NULL, status INT NOT NULL, user_id BIGINT, latency_ms DOUBLE PRECISION, \
    size INT NOT NULL) WITH (time_column = 'ts')";

pub const BATCH_ROWS: u32 = 2_000;
pub const PRODUCERS: u32 = 20;

/// The log covers this long, however many rows it has.
pub const HOURS: u32 = 1;

pub const SERVICES: u16 = 20;
pub const HOSTS_EACH: u16 = 10;
const ENDPOINTS: u16 = 500;
const USERS: i64 = 1_000_000;

/// Each status, and how many of a thousand requests have it.
const STATUSES: [(u16, usize); 8] =
    [(200, 850), (204, 30), (301, 20), (304, 50), (400, 10), (404, 25), (500, 10), (503, 5)];

/// One row. Its texts are numbers here, in the order in which the texts sort.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub time_ms: i64,
    pub service: u16,
    pub host: u16,
    pub endpoint: u16,
    pub status: u16,
    /// None for the tenth of all requests that are anonymous.
    pub user_id: Option<i64>,
    /// It has two decimals, and is at least 0.01. None for one request in a hundred.
    pub latency_ms: Option<f64>,
    pub size: i32,
}

/// A log of some batches.
#[derive(Debug)]
pub struct WebLog {
    seed: u64,
    start_ms: i64,
    pub batches: u32,
    statuses: Vec<u16>,
    pub services: Vec<String>,
    pub hosts: Vec<String>,
    pub endpoints: Vec<String>,
}

impl WebLog {
    /// A log of at least `rows`, which begins at `start_s`.
    pub fn new(seed: u64, start_s: i64, rows: u32) -> Self {
        Self {
            seed,
            start_ms: start_s * 1_000,
            batches: rows.div_ceil(BATCH_ROWS),
            statuses: STATUSES.iter().flat_map(|&(status, count)| vec![status; count]).collect(),
            services: (0..SERVICES).map(|n| format!("service-{n:02}")).collect(),
            hosts: (0..SERVICES * HOSTS_EACH).map(|n| format!("web-{n:03}.example.com")).collect(),
            endpoints: (0..ENDPOINTS).map(|n| format!("/api/v1/resource-{n:03}/items")).collect(),
        }
    }

    pub fn rows(&self) -> u64 {
        u64::from(self.batches) * u64::from(BATCH_ROWS)
    }

    /// The rows of a batch, in order of time. The producers' batches of one round overlap in time.
    pub fn requests(&self, batch: u32) -> Vec<Request> {
        let mut requests = self.first_requests(batch, BATCH_ROWS as usize);
        requests.sort_by_key(|request| request.time_ms);
        requests
    }

    /// So many rows of a batch, in the order in which they are drawn.
    pub fn first_requests(&self, batch: u32, count: usize) -> Vec<Request> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.seed << 32 ^ u64::from(batch));
        let popularity = Zipf::new(f64::from(ENDPOINTS), 1.0).expect("the exponent is positive");
        let latency = LogNormal::new(3.0, 1.0).expect("sigma is finite");
        let size = LogNormal::new(8.0, 1.2).expect("sigma is finite");

        let round_ms = i64::from(HOURS * 3_600_000 / self.batches.div_ceil(PRODUCERS)).max(1);
        let first_ms = self.start_ms + i64::from(batch / PRODUCERS) * round_ms;
        let request = |_| {
            let endpoint = random.sample(popularity) as u16 - 1;
            let service = endpoint % SERVICES;
            let hundredths = random.sample::<f64, _>(latency) * 100.0;
            Request {
                time_ms: first_ms + random.random_range(0..round_ms),
                service,
                host: service * HOSTS_EACH + random.random_range(0..HOSTS_EACH),
                endpoint,
                status: self.statuses[random.random_range(0..self.statuses.len())],
                user_id: random.random_bool(0.9).then(|| random.random_range(1..=USERS)),
                latency_ms: random.random_bool(0.99).then(|| hundredths.ceil().min(1e6) / 100.0),
                size: random.sample::<f64, _>(size) as i32,
            }
        };
        (0..count).map(request).collect()
    }

    /// The rows of a batch in Arrow's form.
    pub fn record_batch(&self, batch: u32) -> Result<RecordBatch, ArrowError> {
        self.to_arrow(&self.requests(batch))
    }

    pub fn to_arrow(&self, requests: &[Request]) -> Result<RecordBatch, ArrowError> {
        let rows = || requests.iter();
        let text = |names: &[String], number: fn(&Request) -> u16| -> ArrayRef {
            Arc::new(StringArray::from_iter_values(
                rows().map(|it| &names[usize::from(number(it))]),
            ))
        };
        let micros = rows().map(|row| row.time_ms * 1_000);
        let statuses = rows().map(|row| row.status.into());
        let columns: [(_, ArrayRef, _); _] = [
            ("ts", Arc::new(TimestampMicrosecondArray::from_iter_values(micros)), false),
            ("service", text(&self.services, |row| row.service), false),
            ("host", text(&self.hosts, |row| row.host), false),
            ("endpoint", text(&self.endpoints, |row| row.endpoint), false),
            ("status", Arc::new(Int32Array::from_iter_values(statuses)), false),
            ("user_id", Arc::new(Int64Array::from_iter(rows().map(|row| row.user_id))), true),
            ("latency_ms", Arc::new(Float64Array::from_iter(rows().map(|it| it.latency_ms))), true),
            ("size", Arc::new(Int32Array::from_iter_values(rows().map(|row| row.size))), false),
        ];
        RecordBatch::try_from_iter_with_nullable(columns)
    }
}
