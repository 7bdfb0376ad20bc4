//! The phases of a run: what load each puts on the cluster, and how it is measured.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::latency::{Latencies, Request, Timing};
use super::load::{Driver, Pace, Source, query_request};
use super::outages::{self, Outage};
use super::query::{Mix, Query};
use super::report::{ColdQuery, Measured, ReadingCost};
use super::target::Target;
use super::team::Team;
use super::{Args, Phase};
use crate::meters::{HOUR_S, Scale, now_s};

/// For a query that nobody has asked before, which at the full scale may scan for minutes.
const COLD_QUERY_TIMEOUT: Duration = Duration::from_secs(900);

/// How long background work may take before the run goes on regardless, and says so.
const SETTLING_S: u32 = 300;

/// Idling and each step towards a peak are steady, and need no longer than this.
const BRIEF_S: u64 = 5;

/// Producers that catch up send so many times the readings that the whole fleet usually does.
const CATCH_UP_RATE: f64 = 12.0;

/// A run in progress.
pub struct Run<'a> {
    args: &'a Args,
    target: &'a Target,
    team: &'a mut Team,
    driver: Arc<Driver>,
    has_rollup: bool,
    pub first_askings: Vec<ColdQuery>,
    pub measured: Vec<Measured>,
    pub outages: Vec<Outage>,
    /// What a reader of the figures should know.
    pub notes: Vec<String>,
}

impl<'a> Run<'a> {
    pub fn new(
        args: &'a Args,
        target: &'a Target,
        team: &'a mut Team,
        driver: Arc<Driver>,
    ) -> Self {
        let mut notes = Vec::new();
        if !args.is_standard_load() || args.scale == Scale::Full || args.scale.has_regions() {
            notes.push(format!("Ad hoc queries (Q5) a minute: {:.0}.", args.ad_hoc_per_s() * 60.0));
        }
        if args.no_cache {
            notes.push("No query was allowed to use a cache.".into());
        }
        if args.ignore_hints {
            notes.push("Producers sent to the gateways in turn, and not to their homes.".into());
        }
        if let Some(path) = &args.values {
            notes.push(format!("The readings were replayed from {}.", path.display()));
        }
        if team.share.count > 1 {
            notes.push(format!("{} processes shared the load.", team.share.count));
        }
        let (first_askings, measured, outages) = Default::default();
        Self {
            args,
            target,
            team,
            driver,
            has_rollup: false,
            first_askings,
            measured,
            outages,
            notes,
        }
    }

    pub async fn phase(&mut self, phase: Phase) -> Result<()> {
        self.set_rollup(phase != Phase::Ingest).await?;
        let size = self.driver.feed.fleet().size();
        let batches_per_s = self.driver.feed.schedule().batches_per_s();
        let own_pace = |all_per_s| Pace::PerSecond(all_per_s / f64::from(self.team.share.count));
        let readings = (Source::Collectors, Pace::PerSecond(batches_per_s));
        let dashboards_per_s = size.queries_per_s * (1.0 - Mix::AD_HOC_SHARE);
        let dashboards = (Source::Dashboards, own_pace(dashboards_per_s));
        let analysts = (Source::Analysts, own_pace(self.args.ad_hoc_per_s()));
        let lookups = (Source::Lookups, own_pace(size.lookups_per_s));
        let edits = self.driver.feed.schedule().edits_per_s();
        let edits = edits.map(|per_s| (Source::Editor, Pace::PerSecond(per_s)));
        let everything = [readings, dashboards, analysts, lookups].into_iter().chain(edits);
        let backfill = (Source::Backfill, Pace::PerSecond(2.0 * batches_per_s));

        let streams = match phase {
            Phase::First => return self.ask_each_once().await,
            Phase::PeakQueries => return self.climb(phase, Source::Dashboards, &[]).await,
            Phase::PeakQueriesLive => {
                return self.climb(phase, Source::Dashboards, &[readings]).await;
            }
            Phase::PeakIngest => return self.climb(phase, Source::Collectors, &[]).await,
            Phase::Outages => {
                let cluster =
                    self.target.started.as_ref().context("the run has no cluster of its own")?;
                let warm_up = Duration::from_secs(self.args.warm_up_seconds);
                let streams = Vec::from_iter(everything);
                self.outages = outages::run(cluster, &self.driver, &streams, warm_up).await?;
                return Ok(());
            }
            Phase::Idle => {
                self.settle().await?;
                let measured = self.measure(phase, &[], 0, self.brief_s()).await?;
                self.measured.push(measured);
                return Ok(());
            }
            Phase::Ingest | Phase::Rollup => Vec::from_iter([readings].into_iter().chain(edits)),
            Phase::Dashboards => everything.filter(|&(it, _)| it != Source::Lookups).collect(),
            Phase::Everything => everything.chain(self.prepare_corrections().await?).collect(),
            Phase::Backfill => everything.chain([backfill]).collect(),
            Phase::CatchUp => {
                let rounds_per_s = CATCH_UP_RATE * batches_per_s * f64::from(size.rounds_a_batch);
                let per_s = rounds_per_s / f64::from(self.driver.feed.schedule().rounds_behind());
                everything.chain([(Source::CatchUp, Pace::PerSecond(per_s))]).collect()
            }
        };
        let (warm_up_s, seconds) = (self.args.warm_up_seconds, self.args.measured_s());
        let measured = self.measure(phase, &streams, warm_up_s, seconds).await?;
        self.measured.push(measured);
        Ok(())
    }

    /// Brings the history up to the present, and says whether there was any to send.
    pub async fn load_history(&mut self) -> Result<bool> {
        let history = self.driver.feed.load_history().await?;
        let is_news = self.team.gather(!history.is_empty()).await?.contains(&true);
        let mut record = self.driver.record.lock();
        history.iter().flat_map(|sent| &sent.outcome).for_each(|r| record.acknowledged(r));
        record.batches.extend(history);
        Ok(is_news)
    }

    /// Saves the batches that a phase is to replace, and gives the stream that does so.
    async fn prepare_corrections(&mut self) -> Result<Option<(Source, Pace)>> {
        let Args { replaced_percent: Some(percent), replaced_after_hours: hours, .. } = *self.args
        else {
            return Ok(None);
        };
        self.notes.push(format!("{percent}% of the batches were replaced after {hours} hours."));
        let per_s = self.driver.feed.schedule().batches_per_s() * f64::from(percent) / 100.0;
        let count = (per_s * (self.args.warm_up_seconds + self.args.measured_s()) as f64).ceil();
        let feed = self.driver.feed.clone();
        let time_s = now_s() - i64::from(hours) * HOUR_S;
        let mistakes = (0..count as u64).map(|_| feed.schedule().mistake(time_s));
        for sent in feed.send_all(stream::iter(mistakes)).collect::<Vec<_>>().await {
            let receipt = sent.outcome.clone().context("saving a batch that is to be replaced")?;
            let mut record = self.driver.record.lock();
            record.acknowledged(&receipt);
            record.batches.push(sent);
        }
        self.settle().await?;
        Ok(Some((Source::Corrections, Pace::PerSecond(per_s))))
    }

    async fn set_rollup(&mut self, wanted: bool) -> Result<()> {
        match (std::mem::replace(&mut self.has_rollup, wanted), wanted) {
            _ if !self.team.is_first() => return Ok(()),
            (false, true) => self.driver.feed.create_rollup().await?,
            (true, false) => self.driver.feed.drop_rollup().await?,
            _ => return Ok(()),
        }
        self.settle().await
    }

    /// Waits for two seconds on end in which no rows or partials move and the nodes hardly work.
    async fn settle(&mut self) -> Result<()> {
        const QUIET_CORES: f64 = 0.05;
        if !self.team.is_first() {
            return Ok(());
        }
        let mut quiet_s = 0;
        for _ in 0..SETTLING_S {
            let ((), usage) = self.target.probe.during(sleep(Duration::from_secs(1))).await?;
            let moves = |purpose| usage.payload_bytes_per_s.get(purpose).is_some_and(|&b| b > 0.0);
            let is_quiet = !["copy", "repair", "query"].into_iter().any(moves)
                && usage.cores.mean < QUIET_CORES
                && usage.cores.max < 10.0 * QUIET_CORES;
            quiet_s = if is_quiet { quiet_s + 1 } else { 0 };
            if quiet_s == 2 {
                return Ok(());
            }
        }
        self.notes.push(format!("The cluster had not come to rest after {SETTLING_S} s."));
        Ok(())
    }

    /// The first askings. They forbid caches, or Q3 would be answered from what Q1 and Q2 left.
    async fn ask_each_once(&mut self) -> Result<()> {
        if !self.team.is_first() {
            // The first process asks alone, but the history needs every producer.
            for _ in Query::first_askings() {
                self.team.gather(()).await?;
                self.load_history().await?;
            }
            return Ok(());
        }
        // Opening a connection is no part of a query's cost, so each gateway first asks every
        // partition something that has no group or measure in common with what follows.
        let feed = self.driver.feed.clone();
        let sql = format!("SELECT max(feeder) FROM {}", feed.table());
        for gateway in feed.gateways().clients() {
            let query_request = query_request(sql.clone(), false, COLD_QUERY_TIMEOUT);
            gateway.ask(&query_request).await.context(sql.clone())?;
        }
        self.settle().await?;
        let probe = &self.target.probe;
        let ((), idle) = probe.during(sleep(Duration::from_secs(self.brief_s()))).await?;

        for query in Query::first_askings() {
            self.team.gather(()).await?;
            // If the hour turned just now, its readings have yet to arrive.
            if self.load_history().await? {
                self.settle().await?;
            }
            // The last answer's delayed ACKs are not this one's.
            sleep(Duration::from_millis(250)).await;
            let ask =
                async { self.driver.ask(query, Instant::now(), false, COLD_QUERY_TIMEOUT).await };
            let (timing, usage) = probe.during(ask).await?;
            let query_payload = usage.payload_bytes_per_s.get("query").copied().unwrap_or(0.0);
            self.first_askings.push(ColdQuery {
                kind: query.kind,
                sql: query.sql(feed.table()),
                minute_of_hour: now_s() % HOUR_S / 60,
                bytes: ((usage.bytes_per_s - idle.bytes_per_s) * usage.seconds).max(0.0),
                idle_bytes: idle.bytes_per_s * usage.seconds,
                query_payload_bytes: query_payload * usage.seconds,
                most_received_bytes: usage.received_payload_bytes_per_s.max * usage.seconds,
                elapsed_ms: (timing.ended - timing.due).as_secs_f64() * 1e3,
                failure: timing.outcome.err(),
            });
        }
        Ok(())
    }

    /// Unless the steps are given, doubles the number of clients until two on end bring no gain.
    async fn climb(
        &mut self,
        phase: Phase,
        source: Source,
        beside: &[(Source, Pace)],
    ) -> Result<()> {
        let (mut best_per_s, mut steps_without_gain) = (0.0, 0);
        let doubling = Vec::from_iter((0..=11).map(|step| 1 << step));
        let are_given = !self.args.clients.is_empty();
        for &clients in if are_given { &self.args.clients } else { &doubling } {
            let own_clients = self.team.share.of(clients as u32).len();
            let streams = [beside, &[(source, Pace::Clients(own_clients))]].concat();
            let measured = self.measure(phase, &streams, 1, self.brief_s()).await?;
            let measured = Measured { clients: Some(clients), ..measured };
            let per_s = measured.peak_per_s();
            self.measured.push(measured);

            steps_without_gain = if per_s > best_per_s * 1.05 { 0 } else { steps_without_gain + 1 };
            best_per_s = per_s.max(best_per_s);
            if steps_without_gain == 2 && !are_given {
                break;
            }
        }
        Ok(())
    }

    /// Runs the streams through a warm-up and then, without a break, through the measured period.
    async fn measure(
        &mut self,
        phase: Phase,
        streams: &[(Source, Pace)],
        warm_up_s: u64,
        seconds: u64,
    ) -> Result<Measured> {
        self.team.gather(()).await?;
        let (begun, length) = (Instant::now(), Duration::from_secs(seconds));
        let start = begun + Duration::from_secs(warm_up_s);
        let period = start..start + length;
        let mut running = JoinSet::new();
        for &(source, pace) in streams {
            let during = match (source, pace) {
                (Source::Backfill, _) => start + length / 3..period.end - length / 3,
                (Source::CatchUp, Pace::PerSecond(rate)) => {
                    let behind = f64::from(self.driver.feed.schedule().producers_behind());
                    start..period.end.min(start + Duration::from_secs_f64(behind / rate))
                }
                _ => begun..period.end,
            };
            running.spawn(self.driver.clone().run(source, pace, during));
        }

        sleep_until(start).await;
        let began_unix_s = chrono::Utc::now().timestamp_millis() as f64 / 1e3;
        let ((), usage) = self.target.probe.during(sleep_until(period.end)).await?;
        let own = running.join_all().await.into_iter().flatten();
        let all = self.team.gather(Vec::from_iter(own.map(|timing| timing.since(begun)))).await?;
        let timings: Vec<Timing> = all.into_iter().flatten().map(|it| it.after(begun)).collect();

        let (mut readings, mut queries) = (0, 0);
        for timing in timings.iter().filter(|timing| period.contains(&timing.ended)) {
            let Ok(rows) = timing.outcome else { continue };
            readings += rows;
            queries += u64::from(matches!(timing.request, Request::Query(_)));
        }
        let readings_per_s = readings as f64 / seconds as f64;
        let midway_s = began_unix_s as i64 + seconds as i64 / 2;
        let entropy_bytes = self.driver.feed.fleet().entropy_bytes(midway_s);
        Ok(Measured {
            phase,
            clients: None,
            began_unix_s,
            readings_per_s,
            queries_per_s: queries as f64 / seconds as f64,
            a_reading: ReadingCost::of(&usage, readings_per_s, entropy_bytes),
            usage,
            latency: Latencies::of(timings.iter().filter(|timing| period.contains(&timing.due))),
            timeline: Latencies::timeline(&timings, &period),
        })
    }

    fn brief_s(&self) -> u64 {
        self.args.measured_s().min(BRIEF_S)
    }
}
