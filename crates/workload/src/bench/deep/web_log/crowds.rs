//! `tallyfold bench --crowds`: what a query costs when many clients ask nearly the same of a web
//! log, while its rows keep coming.
//!
//! Each crowd runs alone. The cost of a query is its share of the bytes and the CPU time beyond what
//! the rows alone took just before. Some answers are compared with uncached ones afterwards.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use chrono::{DateTime, Utc};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tallyfold_client::{Answer, Gateways, OnUnreachable, QueryRequest, arrow_stream};
use tokio::time::{Instant, sleep, sleep_until};

use super::TABLE;
use super::rows::{BATCH_ROWS, DEFINITION, HOSTS_EACH, SERVICES, WebLog};
use crate::bench::Args;
use crate::bench::deep::rig::{PATIENCE, Rig, sent_bytes};
use crate::bench::usage::{HEADER_BYTES, KERNEL_SEGMENTS, KERNEL_SENT};
use crate::meters::IN_FLIGHT;

const PRODUCERS: u32 = 100;
/// Each producer sends so many rows once a second.
const ROWS_A_SECOND: usize = 50;
const WINDOW_MS: i64 = 15 * 60_000;
const HISTORY_MS: i64 = WINDOW_MS + 2 * 60_000;
const CHECKED_ONE_IN: usize = 100;

const ROLLUP: &str = "SELECT service, date_trunc('minute', ts), count(*), avg(latency_ms), \
    approx_quantile(latency_ms, 0.5), approx_count_distinct(user_id) FROM requests GROUP BY 1, 2";
/// The first three columns of every query are exact.
const SUMS: &str = "count(*), avg(latency_ms)";
const STATS: &str =
    "count(*), avg(latency_ms), approx_quantile(latency_ms, 0.99), approx_count_distinct(user_id)";

/// Where a crowd's windows start.
#[derive(Clone, Copy)]
enum Start {
    WholeMinute,
    /// At a millisecond that the client works out.
    Literal,
    /// At `now()` less the window.
    Clock,
}

struct Crowd {
    name: &'static str,
    key: &'static str,
    measures: &'static str,
    start: Start,
    /// What follows the window, for the nth query.
    filter: fn(usize) -> String,
    order: &'static str,
    on_unreachable: OnUnreachable,
}

fn crowds() -> Vec<Crowd> {
    let crowd = |name, key, measures, start| Crowd {
        name,
        key,
        measures,
        start,
        filter: |_| String::new(),
        order: "1",
        on_unreachable: OnUnreachable::Wait,
    };
    let minute = "date_trunc('minute', ts)";
    let median = "count(*), percentile_disc(0.5) WITHIN GROUP (ORDER BY latency_ms)";
    let top = |name, start| Crowd {
        filter: |_| "AND user_id IS NOT NULL".into(),
        order: "2 DESC, 1 LIMIT 10",
        ..crowd(name, "user_id", "sum(size), count(*)", start)
    };
    vec![
        crowd("sums-aligned", "service", SUMS, Start::WholeMinute),
        crowd("sums-literal", "service", SUMS, Start::Literal),
        crowd("stats-aligned", "service", STATS, Start::WholeMinute),
        crowd("stats-literal", "service", STATS, Start::Literal),
        crowd("stats-now", "service", STATS, Start::Clock),
        crowd("minutes-aligned", minute, STATS, Start::WholeMinute),
        crowd("minutes-literal", minute, STATS, Start::Literal),
        crowd("no-rollup-aligned", "status", SUMS, Start::WholeMinute),
        crowd("no-rollup-literal", "status", SUMS, Start::Literal),
        crowd("sketches", "status", STATS, Start::WholeMinute),
        Crowd {
            filter: |nth| format!("AND host = 'web-{:03}.example.com'", nth * 7 % 200),
            ..crowd("one-host", minute, SUMS, Start::WholeMinute)
        },
        Crowd {
            filter: |nth| format!("AND user_id = {}", nth * 7919 % 1_000_000),
            ..crowd("one-user", minute, SUMS, Start::WholeMinute)
        },
        crowd("median", "service", median, Start::WholeMinute),
        top("top-ten", Start::WholeMinute),
        Crowd {
            on_unreachable: OnUnreachable::Partial,
            ..top("top-ten-partial", Start::WholeMinute)
        },
        top("top-ten-now", Start::Clock),
    ]
}

impl Crowd {
    fn query_request(&self, nth: usize) -> QueryRequest {
        let start_ms = Utc::now().timestamp_millis() - WINDOW_MS;
        let literal = |ms| format!("'{}'", DateTime::from_timestamp_millis(ms).unwrap_or_default());
        let start = match self.start {
            Start::WholeMinute => literal(start_ms - start_ms % 60_000),
            Start::Literal => literal(start_ms),
            Start::Clock => format!("now() - interval '{WINDOW_MS} milliseconds'"),
        };
        let Self { key, measures, order, .. } = self;
        let filter = (self.filter)(nth);
        let sql = format!(
            "SELECT {key}, {measures} FROM {TABLE} WHERE ts >= {start} {filter} \
             GROUP BY 1 ORDER BY {order}"
        );
        QueryRequest { on_unreachable: Some(self.on_unreachable), ..QueryRequest::new(sql) }
    }
}

/// Runs the crowds whose names begin with one of `names`, and gives the report to `save`.
pub async fn run(args: &Args, names: &[String], save: impl Fn(Value) -> Result<()>) -> Result<()> {
    let mut rig = Rig::start(args).await?;
    let gateways = Arc::new(Gateways::new(rig.gateways()?));
    let definition = DEFINITION.replace("'ts')", "'ts', cluster_by = 'service')");
    for sql in [format!("TABLE {TABLE} {definition}"), format!("MATERIALIZED VIEW m AS {ROLLUP}")] {
        gateways.any().ask(&QueryRequest::new(format!("CREATE {sql}"))).await?;
    }
    let feed = Arc::new(Feed { log: WebLog::new(args.seed, 0, 1), gateways: gateways.clone() });
    feed.load_history(Utc::now().timestamp_millis()).await?;
    rig.come_to_rest().await?;
    let live = tokio::spawn(feed.keep_sending(Utc::now().timestamp_millis()));

    let warm_up = Duration::from_secs(args.warm_up_seconds);
    // An aligned window moves once a minute, and that must be part of its cost.
    let lasts = Duration::from_secs(args.seconds.unwrap_or(60));
    let per_s = args.queries_per_s.map_or(100, |rate| rate.get());
    println!("crowd                payload, B    all, B   CPU, ms   p50, ms   p99, ms  failed");
    let mut report = Vec::new();
    let is_chosen = |crowd: &&Crowd| names.iter().any(|name| crowd.name.starts_with(name));
    for crowd in crowds().iter().filter(is_chosen) {
        sleep(warm_up).await;
        let ((), rows_alone) = Rates::during(&rig, sleep(lasts / 3)).await?;
        ask(&gateways, crowd, per_s, warm_up).await?;
        let (asked, rates) = Rates::during(&rig, ask(&gateways, crowd, per_s, lasts)).await?;
        let mut asked = asked?;
        check(&gateways, crowd, &asked).await?;
        asked.sort_by_key(|it| it.elapsed);
        let ms_at = |share: usize| asked[asked.len() * share / 100].elapsed.as_secs_f64() * 1e3;
        let payload_bytes = rates.payload_bytes / f64::from(per_s);
        let bytes = (rates.bytes - rows_alone.bytes) / f64::from(per_s);
        let cpu_ms = (rates.cores - rows_alone.cores) * 1e3 / f64::from(per_s);
        let failed = asked.iter().filter(|it| it.answer.is_none()).count();
        let Crowd { name, .. } = crowd;
        println!(
            "{name:<21}{payload_bytes:>10.0}{bytes:>10.0}{cpu_ms:>10.2}{:>10.0}{:>10.0}{failed:>8}",
            ms_at(50),
            ms_at(99)
        );
        report.push(json!({
            "crowd": name, "payload_bytes": payload_bytes, "bytes": bytes, "cpu_ms": cpu_ms,
            "p50_ms": ms_at(50), "p99_ms": ms_at(99), "failed": failed,
        }));
    }
    ensure!(!live.is_finished(), "the rows stopped coming: {:?}", live.await?);
    live.abort();
    save(json!(report))
}

/// What all nodes use in a second.
struct Rates {
    /// Of the calls that queries make.
    payload_bytes: f64,
    /// All that they send each other, with the headers of TCP and IP.
    bytes: f64,
    cores: f64,
}

impl Rates {
    async fn during<T>(rig: &Rig, work: impl Future<Output = T>) -> Result<(T, Self)> {
        let nodes = rig.cluster.nodes()?;
        let totals = async || {
            let mut bytes = 0.0;
            for node in &nodes {
                let metrics = node.client().metrics().await?;
                bytes += metrics.total(KERNEL_SENT)
                    + metrics.total(KERNEL_SEGMENTS) * HEADER_BYTES as f64;
            }
            anyhow::Ok((sent_bytes(&nodes, "query").await?, bytes))
        };
        let (payload_before, bytes_before) = totals().await?;
        let (outcome, cost) = rig.cost(async { Ok(work.await) }).await?;
        let (payload_bytes, bytes) = totals().await?;
        let rates = Self {
            payload_bytes: (payload_bytes - payload_before) / cost.elapsed_s,
            bytes: (bytes - bytes_before) / cost.elapsed_s,
            cores: cost.cpu_s / cost.elapsed_s,
        };
        Ok((outcome, rates))
    }
}

struct Asked {
    query_request: QueryRequest,
    answer: Option<Answer>,
    elapsed: Duration,
}

/// Asks at a steady rate, however long the answers take.
async fn ask(
    gateways: &Gateways,
    crowd: &Crowd,
    per_s: u32,
    lasts: Duration,
) -> Result<Vec<Asked>> {
    let began = Instant::now();
    let first = Utc::now().timestamp_millis() as usize;
    let mut querying = Vec::new();
    for (nth, client) in (0..per_s * lasts.as_secs() as u32).zip(gateways.clients().cycle()) {
        let due = began + Duration::from_secs(1) * nth / per_s;
        sleep_until(due).await;
        let query_request = crowd.query_request(first + nth as usize);
        let client = client.clone();
        querying.push(tokio::spawn(async move {
            let answer = client.ask(&query_request).await.ok();
            Asked { query_request, answer, elapsed: due.elapsed() }
        }));
    }
    Ok(try_join_all(querying).await?)
}

async fn check(gateways: &Gateways, crowd: &Crowd, asked: &[Asked]) -> Result<()> {
    if matches!(crowd.start, Start::Clock) {
        return Ok(());
    }
    let exact = |answer: &Answer| Vec::from_iter(answer.rows.iter().map(|row| row[..3].to_vec()));
    for Asked { query_request, answer, .. } in asked.iter().step_by(CHECKED_ONE_IN) {
        let Some(answer) = answer else { continue };
        let again = QueryRequest {
            as_of: Some(answer.snapshot),
            cache: Some(false),
            ..query_request.clone()
        };
        let truth = gateways.any().ask(&again).await?;
        ensure!(exact(answer) == exact(&truth), "a wrong answer to {}", query_request.sql);
    }
    Ok(())
}

/// Producers that each log one service. A fifth of them log the first, which spans partitions.
struct Feed {
    log: WebLog,
    gateways: Arc<Gateways>,
}

impl Feed {
    async fn load_history(self: &Arc<Self>, until_ms: i64) -> Result<()> {
        let seconds = (BATCH_ROWS as usize / ROWS_A_SECOND) as i64;
        let ends =
            (0..HISTORY_MS / 1000 / seconds + 1).rev().map(|nth| until_ms - nth * seconds * 1000);
        let batches = ends.flat_map(|end| (0..PRODUCERS).map(move |producer| (producer, end)));
        let save = |(producer, end_ms)| tokio::spawn(self.clone().save(producer, end_ms, seconds));
        let saving = stream::iter(batches).map(save).buffer_unordered(IN_FLIGHT);
        saving.map(|saved| saved?).try_collect().await
    }

    async fn keep_sending(self: Arc<Self>, from_ms: i64) -> Result<()> {
        let send = async |producer: u32| -> Result<()> {
            let mut end_ms = from_ms + i64::from(producer * 1000 / PRODUCERS);
            loop {
                end_ms += 1000;
                let wait_ms = end_ms - Utc::now().timestamp_millis();
                sleep(Duration::from_millis(wait_ms.max(0) as u64)).await;
                self.clone().save(producer, end_ms, 1).await?;
            }
        };
        try_join_all((0..PRODUCERS).map(send)).await.map(drop)
    }

    /// Saves a producer's rows of the so many seconds before `end_ms`.
    async fn save(self: Arc<Self>, producer: u32, end_ms: i64, seconds: i64) -> Result<()> {
        let seq = (end_ms / 1000) as u32;
        let count = ROWS_A_SECOND * seconds as usize;
        let mut requests = self.log.first_requests(seq.wrapping_mul(PRODUCERS) ^ producer, count);
        let service =
            producer.saturating_sub(PRODUCERS / 5) as u16 * SERVICES / (PRODUCERS * 4 / 5) as u16;
        for (nth, request) in (0..).zip(&mut requests) {
            let step_ms = 1000 / ROWS_A_SECOND as i64;
            request.time_ms =
                end_ms - seconds * 1000 + nth * step_ms + i64::from(request.size) % step_ms;
            request.host = service * HOSTS_EACH + request.host % HOSTS_EACH;
            request.service = service;
        }
        let body = arrow_stream(&self.log.to_arrow(&requests)?)?;
        let producer = format!("host-{producer}");
        self.gateways.put(TABLE, &producer, seq.into(), &body, PATIENCE).await.outcome?;
        Ok(())
    }
}
