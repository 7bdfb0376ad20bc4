//! Puts load on a cluster, and records what comes back.
//!
//! A stream at a fixed rate is an open loop: requests fall due whether or not earlier ones have
//! been answered. Only so many are out at once, though. The rest wait their turn, with the clock
//! running, and are given up if it does not come in time. So a cluster that cannot carry the load
//! is measured at what it does carry, and the benchmark stays within its memory.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tallyfold_client::{QueryRequest, Tried};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::dashboard::{Address, Dashboard};
use super::latency::{Request, Timing};
use super::query::{Mix, Query};
use super::record::{Kept, Record};
use crate::meters::{Feed, Sent, now_s};

/// How many of a stream's requests may be out at once, unless more fall due in half a second.
const IN_FLIGHT: usize = 512;

/// How often a slow stream looks whether it is to stop.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A closed loop may be sent a gigabyte of answers a second. All are checked for staleness, and one
/// in so many is kept to be recomputed.
const ANSWERS_A_SAMPLE: usize = 32;

/// Where a stream's requests come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Collectors,
    Backfill,
    CatchUp,
    Corrections,
    Editor,
    Dashboards,
    Analysts,
    Lookups,
}

/// When they fall due.
#[derive(Clone, Copy, Debug)]
pub enum Pace {
    /// Evenly spaced.
    PerSecond(f64),
    /// Each client sends its next as soon as it has heard.
    Clients(usize),
}

/// The benchmark's clients.
#[derive(Debug)]
pub struct Driver {
    pub feed: Arc<Feed>,
    pub mix: Mutex<Mix>,
    pub record: Mutex<Record>,
    /// For the dashboards of a closed loop.
    pub addresses: Vec<Address>,
    /// Whether the load's queries may use caches.
    pub cache: bool,
    /// For a request's wait for its turn, and for each attempt.
    pub timeout: Duration,
    /// While this is set, streams at a fixed rate end before their time.
    pub is_stopping: AtomicBool,
}

impl Driver {
    /// Runs one stream for a period, and waits for the last of its requests.
    pub async fn run(
        self: Arc<Self>,
        source: Source,
        pace: Pace,
        period: Range<Instant>,
    ) -> Vec<Timing> {
        match pace {
            Pace::PerSecond(rate) => self.open_loop(source, rate, period).await,
            Pace::Clients(clients) => self.closed_loop(source, clients, period).await,
        }
    }

    async fn open_loop(
        self: Arc<Self>,
        source: Source,
        rate: f64,
        period: Range<Instant>,
    ) -> Vec<Timing> {
        let turns = Arc::new(Semaphore::new(IN_FLIGHT.max(rate as usize / 2)));
        let (mut requests, mut timings) = (JoinSet::new(), Vec::new());
        let count = ((period.end - period.start).as_secs_f64() * rate).round() as u64;
        for number in 0..count {
            let due = period.start + Duration::from_secs_f64((number as f64 + 0.5) / rate);
            while Instant::now() < due && !self.is_stopping.load(Relaxed) {
                sleep_until(due.min(Instant::now() + LOOK_EVERY)).await;
            }
            if self.is_stopping.load(Relaxed) {
                break;
            }
            let (driver, turns) = (self.clone(), turns.clone());
            requests.spawn(async move { driver.request(source, due, &turns).await });
            while let Some(timing) = requests.try_join_next() {
                timings.push(timing.expect("a request does not panic"));
            }
        }
        timings.extend(requests.join_all().await);
        timings
    }

    async fn closed_loop(
        self: Arc<Self>,
        source: Source,
        clients: usize,
        period: Range<Instant>,
    ) -> Vec<Timing> {
        let client = |nth: usize| {
            let driver = self.clone();
            let address = &self.addresses[nth % self.addresses.len()];
            let mut dashboard = (source == Source::Dashboards)
                .then(|| Dashboard::new(address, self.cache, self.timeout));
            async move {
                let turns = Semaphore::new(1);
                let mut timings = Vec::new();
                sleep_until(period.start).await;
                while Instant::now() < period.end {
                    let is_sampled = (nth + timings.len()).is_multiple_of(ANSWERS_A_SAMPLE);
                    timings.push(match &mut dashboard {
                        Some(dashboard) => driver.refresh(dashboard, is_sampled).await,
                        None => driver.request(source, Instant::now(), &turns).await,
                    });
                }
                timings
            }
        };
        let clients: JoinSet<_> = (0..clients).map(client).collect();
        clients.join_all().await.into_iter().flatten().collect()
    }

    /// Has a dashboard ask the next query of the mix.
    async fn refresh(&self, dashboard: &mut Dashboard, is_sampled: bool) -> Timing {
        let due = Instant::now();
        let asked_s = now_s();
        let query = self.mix.lock().dashboard(&self.feed.schedule(), asked_s);
        let protocol = dashboard.protocol();
        let seen_before = self.record.lock().newest_seen;
        let record = |reply: &[u8]| {
            let snapshot = protocol.snapshot_of(reply)?;
            if is_sampled {
                let during_s = asked_s..=now_s();
                let kept = Kept { query, during_s, snapshot, protocol, reply: reply.into() };
                self.record.lock().answered(kept, seen_before);
            } else {
                self.record.lock().note_snapshot(query.kind, snapshot, seen_before);
            }
            anyhow::Ok(0)
        };
        let outcome = dashboard.ask(query.sql(self.feed.table()), record).await.flatten();
        let outcome = outcome.map_err(|failure| format!("{failure:#}"));
        let ended = Instant::now();
        Timing {
            request: Request::Query(query.kind),
            due,
            ended,
            outcome,
            retries: 0,
            first_port: None,
        }
    }

    async fn request(&self, source: Source, due: Instant, turns: &Semaphore) -> Timing {
        let query = match source {
            Source::Dashboards => Some(self.mix.lock().dashboard(&self.feed.schedule(), now_s())),
            Source::Analysts => Some(self.mix.lock().ad_hoc()),
            Source::Lookups => Some(self.mix.lock().lookup(self.feed.fleet())),
            Source::Collectors
            | Source::Backfill
            | Source::CatchUp
            | Source::Corrections
            | Source::Editor => None,
        };
        let write = match source {
            Source::Backfill => Request::Backfill,
            Source::CatchUp => Request::CatchUp,
            Source::Corrections => Request::Replace,
            _ => Request::Write,
        };
        let request = query.map_or(write, |query| Request::Query(query.kind));

        let Ok(_turn) = timeout_at(due + self.timeout, turns.acquire()).await else {
            let outcome = Err("never sent, since too many before it were unanswered".into());
            return Timing {
                request,
                due,
                ended: Instant::now(),
                outcome,
                retries: 0,
                first_port: None,
            };
        };
        match query {
            Some(query) => self.ask(query, due, self.cache, self.timeout).await,
            None => self.write(source, request, due).await,
        }
    }

    async fn write(&self, source: Source, request: Request, due: Instant) -> Timing {
        let delivery = match source {
            Source::Editor => self.feed.edit().await.expect("the variant has an editor"),
            Source::Backfill => self.feed.schedule().backfill(now_s()),
            Source::CatchUp => {
                self.feed.schedule().catch_up(now_s()).expect("its stream ends in time")
            }
            Source::Corrections => {
                self.feed.schedule().correction().expect("enough were saved first")
            }
            _ => self.feed.schedule().live(now_s()),
        };
        let acknowledged = |receipt: &_| self.record.lock().acknowledged(receipt);
        let sent = self.feed.send(delivery, self.timeout, acknowledged).await;
        let outcome = sent.outcome.as_ref().map(|_| sent.rows).map_err(ToString::to_string);
        let Sent { ended, retries, first_port, .. } = sent;
        let timing = Timing { request, due, ended, outcome, retries, first_port };
        self.record.lock().batches.push(sent);
        timing
    }

    /// Asks one query at the next gateway.
    pub async fn ask(&self, query: Query, due: Instant, cache: bool, timeout: Duration) -> Timing {
        let query_request = query_request(query.sql(self.feed.table()), cache, timeout);
        let (seen_before, asked_s) = (self.record.lock().newest_seen, now_s());
        let Tried { outcome, retries, first_port } = self.feed.gateways().ask(&query_request).await;
        let ended = Instant::now();

        let answer = outcome.and_then(|json| Kept::new(query, asked_s..=now_s(), &json));
        let outcome = answer.map(|answer| self.record.lock().answered(answer, seen_before));
        let outcome = outcome.map(|()| 0).map_err(|failure| failure.to_string());
        Timing { request: Request::Query(query.kind), due, ended, outcome, retries, first_port }
    }
}

/// A query that waits for a complete answer.
pub fn query_request(sql: String, cache: bool, timeout: Duration) -> QueryRequest {
    let timeout_ms = Some(timeout.as_millis() as u64);
    QueryRequest { timeout_ms, cache: (!cache).then_some(false), ..QueryRequest::new(sql) }
}
