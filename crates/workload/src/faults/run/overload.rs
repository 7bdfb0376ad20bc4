//! Three times the load that the cluster can carry: it must shed the excess with 429s, keep its
//! memory, and lose nothing that it did acknowledge.

use std::{fmt, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::Serialize;
use tallyfold_client::{Client, Failure, Format, QueryRequest};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::stage::{Stage, eventually};

const BATCH_ROWS: u64 = 20_000;
/// Enough requests at once to keep every core of a local cluster busy.
const SATURATING_CLIENTS: usize = 48;
/// Keeps the flood within this process's open files. What would pass it is not sent.
const MOST_IN_FLIGHT: usize = 900;
const MOST_RESIDENT_BYTES: u64 = 2 << 30;

/// What came of an overload.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Overload {
    carried_per_second: f64,
    offered_per_second: f64,
    served: u64,
    shed: u64,
    failed: u64,
    peak_resident_bytes: u64,
}

impl fmt::Display for Overload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { carried_per_second, offered_per_second, served, shed, failed, .. } = self;
        write!(f, "overload: carried {carried_per_second:.0} requests/s, ")?;
        write!(f, "was offered {offered_per_second:.0}: {served} served, {shed} got 429, ")?;
        write!(
            f,
            "{failed} failed; the largest node peaked at {} MiB",
            self.peak_resident_bytes >> 20
        )
    }
}

struct Flood {
    gateways: Vec<Client>,
    body: Bytes,
}

impl Flood {
    /// Every eighth request is a scan that no cache can serve. Returns the rows at stake.
    async fn request(self: Arc<Self>, number: u64) -> (u64, Result<(), Failure>) {
        let gateway = &self.gateways[number as usize % self.gateways.len()];
        if number % 8 == 7 {
            let sql = format!("SELECT k % 100, sum(v) FROM flood WHERE v <> {number} GROUP BY 1");
            return (0, gateway.ask(&QueryRequest::new(sql)).await.map(drop));
        }
        let producer = format!("p{}", number % 32);
        let saved = gateway.put("flood", &producer, number, Format::Csv, self.body.clone()).await;
        (BATCH_ROWS, saved.map(drop))
    }
}

/// Finds what the cluster carries over `time`, and then offers three times that for thrice as long.
pub async fn overload(stage: &Stage, time: Duration) -> Result<Overload> {
    let ask = async |sql: &str| stage.gateways[0].ask(&QueryRequest::new(sql)).await;
    ask("CREATE TABLE flood (k BIGINT, v BIGINT, note TEXT)").await?;
    let lines = (0..BATCH_ROWS).map(|k| format!("{k},{},row number {k}\n", k * k % 9973));
    let body = ["k,v,note\n".to_owned()].into_iter().chain(lines).collect::<String>().into();
    let flood = Arc::new(Flood { gateways: stage.gateways.clone(), body });

    let began = Instant::now();
    let numbers = stream::iter((0..).take_while(|_| began.elapsed() < time));
    let requests = numbers.map(|number| flood.clone().request(number));
    let gauged: Vec<_> = requests.buffer_unordered(SATURATING_CLIENTS).collect().await;
    let carried = gauged.iter().filter(|(_, outcome)| outcome.is_ok()).count();
    let carried_per_second = carried as f64 / began.elapsed().as_secs_f64();
    ensure!(carried > 0, "the cluster carried nothing: {:?}", gauged.first());

    let (began, gap) = (Instant::now(), Duration::from_secs_f64(1.0 / (3.0 * carried_per_second)));
    let (mut in_flight, mut outcomes) = (JoinSet::new(), Vec::new());
    for sent in (0..).take_while(|&sent| gap * sent < 3 * time) {
        sleep_until(began + gap * sent).await;
        outcomes.extend(std::iter::from_fn(|| in_flight.try_join_next()).flatten());
        if in_flight.len() < MOST_IN_FLIGHT {
            in_flight.spawn(flood.clone().request(gauged.len() as u64 + u64::from(sent)));
        }
    }
    outcomes.extend(in_flight.join_all().await);

    let offered_per_second = outcomes.len() as f64 / (3 * time).as_secs_f64();
    let mut report = Overload { carried_per_second, offered_per_second, ..Overload::default() };
    for (_, outcome) in &outcomes {
        match outcome {
            Ok(()) => report.served += 1,
            Err(Failure::Refused(refusal)) if refusal.status == 429 => report.shed += 1,
            Err(failure) if failure.is_retryable() => report.failed += 1,
            Err(failure) => return Err(failure.clone().into()),
        }
    }
    for node in stage.members()?.values() {
        report.peak_resident_bytes = report.peak_resident_bytes.max(node.peak_resident_bytes()?);
    }
    ensure!(report.peak_resident_bytes <= MOST_RESIDENT_BYTES, "memory is not bounded; {report}");
    ensure!(report.shed > 0 || report.failed == 0, "requests failed, but none was shed; {report}");

    let rows = |sure: bool| {
        let all = gauged.iter().chain(&outcomes).filter(|(_, outcome)| outcome.is_ok() || !sure);
        all.map(|(rows, _)| rows).sum::<u64>()
    };
    eventually(async || Ok(ask("SELECT count(*) FROM flood").await.map(drop)?)).await?;
    let counted = ask("SELECT count(*) FROM flood").await?.rows[0][0].as_u64().unwrap_or(0);
    let due = rows(true)..=rows(false);
    ensure!(due.contains(&counted), "the flood left {counted} rows, not {due:?}");
    ask("DROP TABLE flood").await?;
    Ok(report)
}
