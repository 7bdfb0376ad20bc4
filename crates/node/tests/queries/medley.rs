//! All the shortcuts at once: cached queries, pushdowns, rounds, shuffles and rows passed through,
//! while meters roam, batches expire, nodes drop out, and clients overlap, look back and hang up.
//!
//! Every answer is compared with one worked out here from the batches that it says it covers.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Chance};
use tallyfold_model::{Code, NodeId, PartitionId, Snapshot};
use tallyfold_net::Weather;
use tallyfold_query::{AggregationBypass, OnUnreachable, QueryRequest, RoundsConfig};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, Setup, text};

const USUAL: Setup = Setup { name: "usual", nodes: 12, sites: 3, tune: |it| it.query.fan_in = 2 };
const SETUPS: &[Setup] = &[
    USUAL,
    Setup { name: "in_rounds", tune: |it| it.query.rounds = RoundsConfig::EAGER, ..USUAL },
    Setup {
        name: "only_rows",
        tune: |it| it.query.aggregation_bypass = AggregationBypass::Always,
        ..USUAL
    },
    // Small answers stand, and larger ones are shuffled.
    Setup {
        name: "cramped",
        tune: |it| (it.query.gather_bytes, it.query.slice_bytes) = (8000, 500),
        ..USUAL
    },
];

const STEPS: u64 = 60;
const PRODUCERS: u64 = 12;
const METERS_EACH: u64 = 20;
const BUCKET: &str = "floor(extract(epoch FROM ts) / 10)::bigint % 8640";

#[derive(Clone, Copy)]
struct Reading {
    meter: u64,
    district: u64,
    second: u64,
    wh: u64,
}

/// Some SQL, and the same in Rust.
type Twin<Rust> = (&'static str, Rust);
type Key = Twin<fn(&Reading) -> Vec<u64>>;
type Measure = Twin<fn(&[Reading]) -> u64>;

const KEYS: [Key; 5] = [
    ("district", |it| vec![it.district]),
    ("meter", |it| vec![it.meter]),
    ("meter % 7", |it| vec![it.meter % 7]),
    ("BUCKET", |it| vec![it.second / 10]),
    ("district, BUCKET", |it| vec![it.district, it.second / 10]),
];

const MEASURES: [Measure; 3] = [
    ("count(*)", |all| all.len() as u64),
    ("count(DISTINCT meter)", |all| {
        BTreeSet::from_iter(all.iter().map(|it| it.meter)).len() as u64
    }),
    ("percentile_disc(0.5) WITHIN GROUP (ORDER BY wh)", |all| {
        let mut values = Vec::from_iter(all.iter().map(|it| it.wh));
        *values.select_nth_unstable((all.len() - 1) / 2).1
    }),
];

/// A query whose columns are its keys, `sum(wh)` and one more measure.
struct Ask {
    key: Key,
    measure: Measure,
    district: Option<u64>,
    /// The first second, and how many.
    window: Option<(u64, u64)>,
    least_sum: Option<u64>,
    /// The first so many, by the measure or else by the keys.
    limit: Option<(usize, bool)>,
}

fn time(second: u64) -> String {
    format!("2027-01-01 00:{:02}:{:02}", second / 60, second % 60)
}

impl Ask {
    fn draw(chance: &mut Chance) -> Self {
        let mut below = |end: u64| chance.random_range(0..end);
        Self {
            key: KEYS[below(5) as usize],
            measure: MEASURES[below(3) as usize],
            district: (below(4) == 0).then(|| below(4)),
            window: (below(3) == 0).then(|| (below(8) * 5, 30 + below(12) * 5)),
            least_sum: (below(4) == 0).then(|| 100 << below(7)),
            limit: (below(3) == 0).then(|| (1 + below(4) as usize, below(3) > 0)),
        }
    }

    fn sql(&self) -> String {
        let (keys, measure) = (self.key.0.replace("BUCKET", BUCKET), self.measure.0);
        let mut sql = format!("SELECT {keys}, sum(wh), {measure} FROM t WHERE true");
        sql.extend(self.district.map(|it| format!(" AND district = {it}")));
        sql.extend(self.window.map(|(first, length)| {
            format!(" AND ts >= '{}' AND ts < '{}'", time(first), time(first + length))
        }));
        sql += &format!(" GROUP BY {keys}");
        sql.extend(self.least_sum.map(|it| format!(" HAVING sum(wh) >= {it}")));
        match self.limit {
            None => format!("{sql} ORDER BY {keys}"),
            Some((limit, false)) => format!("{sql} ORDER BY {keys} LIMIT {limit}"),
            Some((limit, true)) => format!("{sql} ORDER BY {measure} DESC, {keys} LIMIT {limit}"),
        }
    }

    fn truth<'a>(&self, readings: impl Iterator<Item = &'a Reading>) -> Vec<Vec<u64>> {
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for it in readings.filter(|it| self.district.is_none_or(|only| only == it.district)) {
            if self.window.is_none_or(|(at, length)| (at..at + length).contains(&it.second)) {
                groups.entry(self.key.1(it)).or_default().push(*it);
            }
        }
        let row = |(key, all): (Vec<u64>, Vec<Reading>)| {
            let sum = all.iter().map(|it| it.wh).sum();
            (Some(sum) >= self.least_sum).then(|| [key, vec![sum, self.measure.1(&all)]].concat())
        };
        let mut rows: Vec<_> = groups.into_iter().filter_map(row).collect();
        if let Some((limit, by_measure)) = self.limit {
            rows.sort_by_key(|row| Reverse(row.last().copied().filter(|_| by_measure)));
            rows.truncate(limit);
        }
        rows
    }
}

/// A producer's own meters, but now and then one of another's, or another district.
fn batch(producer: u64, now: u64, chance: &mut Chance) -> Vec<Reading> {
    let mut below = |end: u64| chance.random_range(0..end);
    let reading = |_| Reading {
        meter: if below(30) == 0 { below(PRODUCERS) } else { producer } * 100 + below(METERS_EACH),
        district: if below(400) == 0 { below(PRODUCERS) } else { producer.saturating_sub(3) },
        second: (now + below(12)).saturating_sub(8),
        wh: below(100),
    };
    (0..10).map(reading).collect()
}

/// The batches that have not expired. A listing that an expiry overtakes is refused.
async fn live(cluster: &Cluster) -> Result<BTreeMap<(String, u64), PartitionId>> {
    match cluster.partitions_of("t").await {
        Err(error) if error.code == Code::Expired => Ok(cluster.partitions_of("t").await?),
        listed => Ok(listed?),
    }
}

pub async fn run(seed: u64) -> Result<()> {
    let (began, mut chance) = (Instant::now(), Chance::seed_from_u64(seed));
    let cluster = &Cluster::start(&SETUPS[seed as usize % SETUPS.len()]).await;
    let table = format!(
        "CREATE TABLE t (meter BIGINT, district INT, ts TIMESTAMP, wh INT) \
         WITH (time_column = 'ts', cluster_by = 'district'{})",
        if chance.random() { ", retention = '30 seconds'" } else { "" }
    );
    let view = format!(
        "CREATE MATERIALIZED VIEW v AS SELECT district, {BUCKET}, count(*), sum(wh), \
         count(DISTINCT meter) FROM t GROUP BY 1, 2"
    );
    for statement in [table, view] {
        cluster.ask(&statement, None).await?;
    }
    let delay = Duration::ZERO..=Duration::from_millis(4);
    cluster.wires.set_weather(Weather { delay, ..Weather::default() });
    let asks: Vec<_> = (0..8).map(|_| Ask::draw(&mut chance)).collect();
    let (mut sent, mut checked) = (BTreeMap::new(), 0);

    for step in 0..STEPS {
        // Never a gateway, but at times all the replicas of a partition.
        let layout = cluster.layout();
        let dark = layout.partitions.values().find(|it| it.replicas.iter().all(|n| n.0 >= 3));
        let dark = dark.filter(|_| step % 20 == 15).map(|it| it.replicas.clone());
        let on_unreachable = dark.as_ref().map_or(OnUnreachable::Wait, |_| OnUnreachable::Partial);
        let lost = dark.unwrap_or_else(|| vec![NodeId(chance.random_range(3..30))]);
        lost.into_iter().for_each(|node| cluster.wires.isolate(node));

        let pause = |chance: &mut Chance| sleep(Duration::from_millis(chance.random_range(0..60)));
        let saves = (step * 3..step * 3 + 3).map(|seq| {
            let producer = seq * 5 % PRODUCERS;
            let readings = batch(producer, began.elapsed().as_secs(), &mut chance);
            let (pause, producer) = (pause(&mut chance), format!("p{producer}"));
            async move {
                let line = |it: &Reading| {
                    format!("{},{},{},{}\n", it.meter, it.district, time(it.second), it.wh)
                };
                let csv = String::from_iter(readings.iter().map(line));
                pause.await;
                let csv = format!("meter,district,ts,wh\n{csv}");
                let receipt = cluster.save("t", &producer, seq, &csv).await?;
                anyhow::Ok(((producer, seq), (receipt.snapshot, readings)))
            }
        });
        let saves = join_all(saves.collect::<Vec<_>>());
        let earlier = sent.values().map(|(snapshot, _)| *snapshot).collect::<Vec<Snapshot>>();
        let queries = (0..8).map(|_| {
            let ask = &asks[chance.random_range(0..asks.len())];
            let mut query = QueryRequest { on_unreachable, ..QueryRequest::new(ask.sql()) };
            match chance.random_range(0..8) {
                0 => query.as_of = earlier.get(chance.random_range(0..=earlier.len())).copied(),
                1 => query.timeout = Duration::from_millis(chance.random_range(5..40)),
                2 => query.cache = false,
                _ => {}
            }
            let (pause, gateway) = (pause(&mut chance), chance.random_range(0..2));
            async move {
                pause.await;
                let may_fail = query.as_of.is_some() || query.timeout.as_secs() == 0;
                (ask, may_fail, cluster.put_at(gateway, query).await)
            }
        });
        let before = live(cluster).await?;
        let (saved, replies) = tokio::join!(saves, join_all(queries));
        sent.extend(saved.into_iter().collect::<Result<Vec<_>>>()?);
        cluster.wires.heal();

        // If a batch has expired meanwhile, who is to say which of the answers should have it?
        let live = live(cluster).await?;
        for (ask, may_fail, reply) in
            replies.into_iter().filter(|_| before.keys().all(|it| live.contains_key(it)))
        {
            let story = format!("{}, step {step}: {}", cluster.setup.name, ask.sql());
            let excuses = [Code::Expired, Code::Timeout, Code::Unavailable];
            if may_fail && reply.as_ref().is_err_and(|error| excuses.contains(&error.code)) {
                continue;
            }
            let reply = reply.context(story.clone())?;
            let covered = live.iter().filter(|(batch, partition)| {
                sent[*batch].0 <= reply.snapshot
                    && reply.missing.iter().all(|gap| gap["partition"] != partition.0)
            });
            let truth = ask.truth(covered.flat_map(|(batch, _)| &sent[batch].1));
            let rows = reply.rows.iter().map(|row| row.iter().map(|it| text(it).parse()).collect());
            let rows = rows.collect::<Result<Vec<Vec<u64>>, _>>()?;
            ensure!(rows == truth, "{story}\n gives {rows:?}\n   not {truth:?}");
            checked += 1;
        }
        sleep(Duration::from_millis(700)).await;
    }
    ensure!(checked > 4 * STEPS, "only {checked} answers could be checked");
    Ok(())
}
