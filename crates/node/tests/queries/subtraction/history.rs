//! Random histories of batches, corrections, deletions and retractions, under dashboards and views.
//!
//! The rows that count are worked out here. After each step they are saved as a new table of a cluster
//! that takes no shortcut, and every dashboard must get that cluster's answer.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Chance, seq::IndexedRandom};
use tallyfold_ingest::Format;
use tallyfold_ledger::Clause;
use tallyfold_model::{BatchId, Code, NodeId, Snapshot};
use tallyfold_query::{QueryRequest, SummaryConfig};
use tokio::time::sleep;

use crate::cluster::{Cluster, PLAIN, Setup};

const STEPS: u64 = 24;
const DASHBOARDS: usize = 8;
const PRODUCERS: u64 = 6;
const COLUMNS: &str = "meter INT NOT NULL, district INT, ts TIMESTAMP, wh INT, version INT";

const USUAL: Setup =
    Setup { name: "usual", nodes: 9, sites: 3, tune: |it| it.store.segment_batches = 3 };
const SETUPS: &[Setup] = &[
    USUAL,
    Setup { name: "merged", nodes: 5, sites: 1, tune: |it| it.query.fan_in = 1 },
    Setup {
        name: "erasing",
        tune: |it| {
            it.query.summaries = SummaryConfig::EAGER;
            it.ingest.erase_within = Duration::from_secs(30);
        },
        ..USUAL
    },
    Setup {
        name: "alone",
        nodes: 3,
        sites: 3,
        tune: |it| it.query.summaries = SummaryConfig::EAGER,
    },
];

const KEYS: [&str; 7] = [
    "district",
    "meter",
    "meter % 7",
    "date_trunc('hour', ts)",
    "district, date_trunc('hour', ts)",
    "ROLLUP (district, date_trunc('hour', ts))",
    "",
];
/// The estimates are exact for so few values.
const MEASURES: [&str; 14] = [
    "count(*)",
    "count(*), sum(wh)",
    "sum(wh)",
    "var_samp(wh)",
    "min(wh)",
    "max(wh)",
    "count(DISTINCT meter)",
    "approx_count_distinct(meter)",
    "approx_quantile(wh, 0.5)",
    "percentile_disc(0.9) WITHIN GROUP (ORDER BY wh)",
    // No view has these.
    "count(DISTINCT wh)",
    "arg_max(meter, wh)",
    "approx_top_k(wh, 3)",
    "covar_pop(wh, meter), array_agg(wh ORDER BY wh)",
];
const VIEWS: [&str; 3] = ["district, date_trunc('hour', ts)", "meter", "date_trunc('hour', ts)"];

#[derive(Clone, Copy, PartialEq)]
enum Key {
    None,
    MeterAndTime,
    Meter,
}

#[derive(Clone, Copy)]
struct Row {
    meter: u64,
    district: u64,
    minute: Option<u64>,
    wh: Option<u64>,
    version: u64,
}

fn time(minute: u64) -> String {
    format!("2026-12-31 {:02}:{:02}:00", minute / 60, minute % 60)
}

fn csv<'a>(rows: impl IntoIterator<Item = &'a Row>) -> String {
    let line = |&Row { meter, district, minute, wh, version }: &Row| {
        let (time, wh) = (minute.map(time), wh.map(|it| it.to_string()));
        format!(
            "\n{meter},{district},{},{},{version}",
            time.unwrap_or_default(),
            wh.unwrap_or_default()
        )
    };
    rows.into_iter().map(line).fold("meter,district,ts,wh,version".into(), |all, it| all + &it)
}

/// A query of the table `{t}`, whose window may begin a `{slide}` later at each step.
fn dashboard(chance: &mut Chance) -> String {
    let keys = *KEYS.choose(chance).expect("there are some");
    let count = chance.random_range(usize::from(keys.is_empty())..4);
    let measures = &MEASURES[..*[10, MEASURES.len()].choose(chance).expect("there are some")];
    let named = keys.strip_prefix("ROLLUP (").map_or(keys, |it| &it[..it.len() - 1]);
    let mut columns = Vec::from_iter([named].into_iter().filter(|it| !it.is_empty()));
    columns.extend(measures.sample(chance, count));
    let filter = match chance.random_range(0..8) {
        0 => "district = 1".into(),
        1 => format!("ts >= '{}' AND ts < '{}'", time(60), time(240)),
        2 => format!("ts >= '{}'", time(45)),
        3 => "ts >= '2026-12-31 00:59:{slide}.5'".into(),
        4 => "wh > 9".into(),
        _ => "true".to_owned(),
    };
    let sql = format!("SELECT {} FROM {{t}} WHERE {filter}", columns.join(", "));
    match chance.random_range(0..7) {
        _ if keys.is_empty() => sql,
        _ if keys != named => format!("{sql} GROUP BY {keys}"),
        0 => format!("{sql} GROUP BY {keys} HAVING sum(wh) > 60"),
        1 => format!("{sql} GROUP BY {keys} ORDER BY {keys} LIMIT 2"),
        2 => format!("{sql} GROUP BY {keys} ORDER BY sum(wh) DESC, {keys} LIMIT 3"),
        _ => format!("{sql} GROUP BY {keys}"),
    }
}

struct History {
    cluster: Cluster,
    chance: Chance,
    key: Key,
    has_untimed_rows: bool,
    /// The batches that have not been retracted, in the ledger's order, less their deleted rows.
    batches: Vec<(BatchId, Vec<Row>)>,
    saved: u64,
}

impl History {
    fn key_of(&self, row: &Row) -> (u64, Option<u64>) {
        (row.meter, row.minute.filter(|_| self.key == Key::MeterAndTime))
    }

    fn counting(&self) -> Vec<Row> {
        let stored = self.batches.iter().flat_map(|(_, rows)| rows).copied();
        if self.key == Key::None {
            return stored.collect();
        }
        let mut by_version = Vec::from_iter(stored);
        by_version.sort_by_key(|row| row.version);
        let mut winners = BTreeMap::new();
        winners.extend(by_version.into_iter().map(|row| (self.key_of(&row), row)));
        winners.into_values().collect()
    }

    /// A producer's own meters, but now and then one of another's, or another district.
    async fn save(&mut self, replaces: Option<BatchId>) -> Result<()> {
        let mut below = |end: u64| self.chance.random_range(0..end);
        let (producer, rows) = (below(PRODUCERS), 1 + below(25));
        let row = |_| Row {
            meter: if below(40) == 0 { below(PRODUCERS) } else { producer } * 100 + below(6),
            district: if below(30) == 0 { below(4) } else { producer.saturating_sub(2) },
            minute: Some(below(10) * 30).filter(|_| !self.has_untimed_rows || below(20) > 0),
            wh: Some(below(40)).filter(|_| below(8) > 0),
            version: below(3),
        };
        let rows = Vec::from_iter((0..rows).map(row));
        self.saved += 1;
        let batch = BatchId { producer: format!("p{producer}"), seq: self.saved };
        let (intake, clause) = (self.cluster.intake(0), replaces.map(Clause::Replaces));
        intake
            .save_with("t", batch.clone(), clause.as_ref(), Format::Csv, csv(&rows).into())
            .await?;
        self.batches.push((batch, rows));
        Ok(())
    }

    async fn delete(&mut self) -> Result<()> {
        let (n, meter) =
            (self.chance.random_range(0..10), self.chance.random_range(0..PRODUCERS * 6));
        let meter = meter / 6 * 100 + meter % 6;
        let (test, matches): (_, &dyn Fn(&Row) -> bool) = match self.chance.random_range(0..6) {
            2 => (format!("ts = '{}'", time(n * 30)), &move |it| it.minute == Some(n * 30)),
            1 => (format!("wh > {}", 30 + n), &move |it| it.wh > Some(30 + n)),
            0 if n < 4 => (format!("district = {n}"), &move |it| it.district == n),
            3 => (format!("meter = {meter} AND ts < '{}'", time(n * 30)), &move |it| {
                it.meter == meter && it.minute.is_some_and(|minute| minute < n * 30)
            }),
            _ => (format!("meter = {meter}"), &move |it| it.meter == meter),
        };
        self.cluster.ask(&format!("DELETE FROM t WHERE {test}"), None).await?;
        let doomed = Vec::from_iter(
            self.counting().iter().filter(|it| matches(it)).map(|it| self.key_of(it)),
        );
        let mut batches = std::mem::take(&mut self.batches);
        for (_, rows) in &mut batches {
            rows.retain(|row| match self.key {
                Key::None => !matches(row),
                _ => !doomed.contains(&self.key_of(row)),
            });
        }
        self.batches = batches;
        Ok(())
    }

    async fn change(&mut self) -> Result<()> {
        let nth = self.chance.random_range(0..self.batches.len().max(1));
        match self.chance.random_range(0..100) {
            _ if self.batches.is_empty() => self.save(None).await,
            0..30 => self.delete().await,
            30..40 => Ok(self
                .cluster
                .intake(1)
                .retract("t", &self.batches.remove(nth).0)
                .await
                .map(drop)?),
            40..55 => {
                let (replaced, _) = self.batches.remove(nth);
                self.save(Some(replaced)).await
            }
            55 => {
                self.batches.clear();
                Ok(self.cluster.ask("TRUNCATE t", None).await.map(drop)?)
            }
            _ => self.save(None).await,
        }
    }
}

fn sorted(rows: Vec<Vec<serde_json::Value>>) -> Vec<String> {
    let mut rows = Vec::from_iter(rows.iter().map(|row| serde_json::json!(row).to_string()));
    rows.sort();
    rows
}

pub async fn run(seed: u64) -> Result<()> {
    let setup = &SETUPS[seed as usize % SETUPS.len()];
    let key =
        [Key::None, Key::MeterAndTime, Key::None, Key::Meter][seed as usize / SETUPS.len() % 4];
    let (cluster, plain) = (Cluster::start(setup).await, Cluster::start(&PLAIN).await);
    let mut chance = Chance::seed_from_u64(seed);
    let (constraint, version) = match key {
        Key::None => ("", ""),
        Key::MeterAndTime => (", PRIMARY KEY (meter, ts)", ", version_column = 'version'"),
        Key::Meter => (", PRIMARY KEY (meter)", ", version_column = 'version'"),
    };
    let options = format!("time_column = 'ts', cluster_by = 'district'{version}");
    cluster.ask(&format!("CREATE TABLE t ({COLUMNS}{constraint}) WITH ({options})"), None).await?;
    let dashboards = Vec::from_iter((0..DASHBOARDS).map(|_| dashboard(&mut chance)));
    let views_from = [0; VIEWS.len()].map(|_| chance.random_range(0..STEPS) / 2);
    let has_untimed_rows = key != Key::MeterAndTime && chance.random();
    let mut history =
        History { cluster, chance, key, has_untimed_rows, batches: Vec::new(), saved: 0 };
    for _ in 0..12 {
        history.save(None).await?;
    }

    let mut earlier: Vec<(Snapshot, String, Vec<String>)> = Vec::new();
    for step in 0..STEPS {
        for (nth, keys) in VIEWS.iter().enumerate().filter(|(nth, _)| views_from[*nth] == step) {
            // Without `count(*)`, a view cannot tell by itself that a group has lost its last row.
            let measures = MEASURES[if nth == 2 { 2 } else { 1 }..10].iter().enumerate();
            let measures = String::from_iter(measures.map(|(at, it)| format!(", {it} AS m{at}")));
            let view = format!(
                "CREATE MATERIALIZED VIEW v{nth} AS SELECT {keys}{measures} FROM t GROUP BY {keys}"
            );
            history.cluster.ask(&view, None).await?;
        }
        for _ in 0..history.chance.random_range(1..4) {
            history.change().await?;
        }
        if setup.sites == 3 && setup.nodes > 3 && history.chance.random_ratio(1, 10) {
            history.cluster.restart(NodeId(history.chance.random_range(3..setup.nodes))).await;
        }
        let pause_ms =
            *[0, 0, 700, 1500, 6000, 15_000].choose(&mut history.chance).context("none")?;
        sleep(Duration::from_millis(pause_ms)).await;

        plain.ask(&format!("CREATE TABLE t{step} ({COLUMNS})"), None).await?;
        plain.save(&format!("t{step}"), "p", 0, &csv(&history.counting())).await?;
        for dashboard in &dashboards {
            let sql = dashboard.replace("{slide}", &format!("{:02}", step + 30));
            let truth =
                sorted(plain.ask(&sql.replace("{t}", &format!("t{step}")), None).await?.rows);
            let sql = sql.replace("{t}", "t");
            // The gateways fall behind each other, and the last query takes what the views give.
            let requests = (0..4).filter(|_| history.chance.random_ratio(2, 3)).map(|nth| {
                history
                    .cluster
                    .put_at(nth, QueryRequest { cache: nth < 3, ..QueryRequest::new(&sql) })
            });
            for reply in try_join_all(requests).await.with_context(|| sql.clone())? {
                let rows = sorted(reply.rows);
                ensure!(rows == truth, "step {step}: {sql}\n gives {rows:?}\n   not {truth:?}");
                earlier.push((reply.snapshot, sql.clone(), rows));
            }
        }
        let recent = &earlier[earlier.len().saturating_sub(5 * DASHBOARDS)..];
        for (snapshot, sql, truth) in recent.sample(&mut history.chance, 2) {
            match history.cluster.ask(sql, Some(*snapshot)).await {
                Err(error) if error.code == Code::Expired && setup.name == "erasing" => {}
                reply => {
                    ensure!(sorted(reply?.rows) == *truth, "step {step}, as of {snapshot}: {sql}")
                }
            }
        }
    }
    Ok(())
}
