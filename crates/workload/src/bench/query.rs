//! The benchmark's queries. Each is described once, and both its SQL and its recomputation
//! follow from the description.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};

use crate::meters::{Fleet, HOUR_S, Schedule, TARIFFS, district_name, shuffled};

/// How many meters Q6 lists.
pub const TOP: usize = 100;

/// The kinds of query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// Stats by hour for one district.
    Q1,
    /// The same for the hot district.
    Q1h,
    /// Stats by district for the live hour.
    Q2,
    /// Stats by district and hour.
    Q3,
    /// Moments by district and hour.
    Q4,
    /// Stats by district under a filter that no rollup can serve.
    Q5,
    /// The meters with the largest sums.
    Q6,
    /// Stats by feeder.
    Q7,
    /// Exact distinct meters by district.
    Q8,
    /// A lookup: count and sum by hour for one meter, over its last 48 hours.
    Q9,
    /// Stats by tariff. This kind and those below are asked only at the deep scale.
    StatsByTariff,
    /// Count and sum by tariff.
    SumsByTariff,
    /// Count and sum by minute.
    SumsByMinute,
    /// Count and sum by hour for one meter.
    OneMeter,
    /// Stats by district and day.
    StatsByDay,
}

/// What a query groups by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Key {
    District,
    Tariff,
    Minute,
    Hour,
    Day,
    Meter,
    Feeder,
}

/// What it asks of each group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    Count,
    Sum,
    Mean,
    Variance,
    Meters,
    AboutMeters,
    AboutPercentile(u8),
}

impl Kind {
    pub fn keys(self) -> &'static [Key] {
        match self {
            Self::Q1 | Self::Q1h | Self::Q9 | Self::OneMeter => &[Key::Hour],
            Self::Q2 | Self::Q5 | Self::Q8 => &[Key::District],
            Self::Q3 | Self::Q4 => &[Key::District, Key::Hour],
            Self::Q6 => &[Key::Meter],
            Self::Q7 => &[Key::Feeder],
            Self::StatsByTariff | Self::SumsByTariff => &[Key::Tariff],
            Self::SumsByMinute => &[Key::Minute],
            Self::StatsByDay => &[Key::District, Key::Day],
        }
    }

    pub fn measures(self) -> &'static [Measure] {
        use Measure::*;
        match self {
            Self::Q4 => &[Count, Sum, Mean, Variance],
            Self::Q6 => &[Sum],
            Self::Q8 => &[Meters],
            Self::Q9 | Self::SumsByTariff | Self::SumsByMinute | Self::OneMeter => &[Count, Sum],
            _ => {
                &[Count, Sum, Mean, Variance, AboutMeters, AboutPercentile(50), AboutPercentile(99)]
            }
        }
    }

    /// Whole hours in the window, the live one included.
    pub fn hours(self) -> i64 {
        match self {
            Self::Q2 => 1,
            Self::Q5 => 6,
            Self::Q9 => 48,
            _ => 24,
        }
    }

    /// When its window begins, if it is asked in this hour since 1970.
    pub fn window_start_s(self, live_hour: i64) -> i64 {
        (live_hour + 1 - self.hours()) * HOUR_S
    }
}

/// One query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Query {
    pub kind: Kind,
    /// Only this district.
    pub district: Option<u8>,
    /// Only this tariff, and only readings above this many Wh.
    pub tariff_above_wh: Option<(u8, u16)>,
    /// Only this meter.
    pub meter: Option<Meter>,
}

/// One meter of a fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Meter {
    /// Its number in the fleet.
    pub number: u32,
    /// Its id in the table.
    pub id: u64,
}

impl Query {
    /// One of each kind, the same in every run.
    pub fn first_askings() -> [Self; 9] {
        use Kind::*;
        [Q1, Q1h, Q2, Q3, Q4, Q5, Q6, Q7, Q8].map(|kind| match kind {
            Q1 => Self { district: Some(10), ..Self::unfiltered(kind) },
            Q1h => Self { district: Some(0), ..Self::unfiltered(kind) },
            Q5 => Self { tariff_above_wh: Some((2, 200)), ..Self::unfiltered(kind) },
            _ => Self::unfiltered(kind),
        })
    }

    pub fn unfiltered(kind: Kind) -> Self {
        Self { kind, district: None, tariff_above_wh: None, meter: None }
    }

    /// The query as an analyst would write it, with no thought for where the rows lie.
    pub fn sql(&self, table: &str) -> String {
        let mut start = "date_trunc('hour', now())".to_owned();
        if let before @ 1.. = self.kind.hours() - 1 {
            start += &format!(" - INTERVAL '{before} hours'");
        }
        self.sql_since(table, &start)
    }

    /// The same query over another window, whose start is given in SQL.
    pub fn sql_since(&self, table: &str, start: &str) -> String {
        let mut conditions = vec![format!("ts >= {start}")];
        let keys = self.kind.keys().iter().map(|key| key.sql().to_owned());
        let columns = keys.chain(self.kind.measures().iter().map(|measure| measure.sql()));
        let columns = columns.collect::<Vec<_>>().join(", ");

        if let Some(meter) = self.meter {
            conditions.push(format!("meter_id = {}", meter.id));
        }
        if let Some(district) = self.district {
            conditions.push(format!("district = '{}'", district_name(district)));
        }
        if let Some((tariff, wh)) = self.tariff_above_wh {
            let tariff = TARIFFS[usize::from(tariff)];
            conditions.push(format!("tariff = '{tariff}' AND kwh > {}", kwh(wh.into())));
        }
        let filter = conditions.join(" AND ");

        let groups = if self.kind.keys().len() == 1 { "1" } else { "1, 2" };
        let top = format!("total DESC LIMIT {TOP}");
        let order = if self.kind == Kind::Q6 { &top } else { groups };
        format!("SELECT {columns} FROM {table} WHERE {filter} GROUP BY {groups} ORDER BY {order}")
    }
}

/// Wh as a decimal with three places.
pub fn kwh(wh: i64) -> String {
    let sign = if wh < 0 { "-" } else { "" };
    format!("{sign}{}.{:03}", wh.abs() / 1_000, wh.abs() % 1_000)
}

impl Key {
    fn sql(self) -> &'static str {
        match self {
            Self::District => "district",
            Self::Tariff => "tariff",
            Self::Minute => "date_trunc('minute', ts) AS minute",
            Self::Day => "date_trunc('day', ts) AS day",
            Self::Hour => "date_trunc('hour', ts) AS hour",
            Self::Meter => "meter_id",
            Self::Feeder => "feeder",
        }
    }
}

impl Measure {
    fn sql(self) -> String {
        match self {
            Self::Count => "count(*) AS readings".into(),
            Self::Sum => "sum(kwh) AS total".into(),
            Self::Mean => "avg(kwh) AS mean".into(),
            Self::Variance => "var_samp(kwh) AS variance".into(),
            Self::Meters => "count(DISTINCT meter_id) AS meters".into(),
            Self::AboutMeters => "approx_count_distinct(meter_id) AS meters".into(),
            Self::AboutPercentile(p) => {
                format!("approx_quantile(kwh, {}) AS p{p}", f64::from(p) / 100.0)
            }
        }
    }
}

/// Draws the queries of the load.
#[derive(Debug)]
pub struct Mix {
    random: Xoshiro256PlusPlus,
    /// Dealt, not rolled, so that even a short run has the stated shares.
    deck: Vec<Kind>,
}

impl Mix {
    /// The share of all queries that are ad hoc; the rest are the dashboards'.
    pub const AD_HOC_SHARE: f64 = 0.01;

    /// How many of a hundred queries are of each dashboard's kind.
    pub const DASHBOARD_SHARES: [(Kind, usize); 4] =
        [(Kind::Q1, 55), (Kind::Q2, 30), (Kind::Q3, 4), (Kind::Q4, 10)];

    pub fn new(seed: u64) -> Self {
        Self { random: Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(32)), deck: Vec::new() }
    }

    pub fn dashboard(&mut self, schedule: &Schedule, now_s: i64) -> Query {
        if self.deck.is_empty() {
            let shares = Self::DASHBOARD_SHARES.into_iter();
            self.deck = shares.flat_map(|(kind, cards)| vec![kind; cards]).collect();
            self.deck.shuffle(&mut self.random);
        }
        match self.deck.pop().expect("the deck was just filled") {
            Kind::Q1 => {
                // Collectors are of one size, so this draws a district by its share of meters.
                let collector = self.random.random_range(0..schedule.fleet().size().collectors);
                let is_hot = schedule.fleet().district(collector) == 0;
                let district = Some(schedule.district(collector, now_s));
                Query { district, ..Query::unfiltered(if is_hot { Kind::Q1h } else { Kind::Q1 }) }
            }
            kind => Query::unfiltered(kind),
        }
    }

    /// Half of the lookups are for any meter, and half for one that Zipf's law draws.
    pub fn lookup(&mut self, fleet: &Fleet) -> Query {
        let meters = fleet.size().meters();
        let number = if self.random.random() {
            self.random.random_range(0..meters)
        } else {
            let zipf = Zipf::new(f64::from(meters), 1.0).expect("a fleet has meters");
            let rank = (self.random.sample(zipf) as u32).min(meters) - 1;
            shuffled(rank.into(), meters.into(), 0) as u32
        };
        let meter = Some(Meter { number, id: fleet.meter_id(number) });
        Query { meter, ..Query::unfiltered(Kind::Q9) }
    }

    pub fn ad_hoc(&mut self) -> Query {
        let tariff = self.random.random_range(0..TARIFFS.len() as u8);
        let tariff_above_wh = Some((tariff, self.random.random_range(0..=1_000)));
        Query { tariff_above_wh, ..Query::unfiltered(Kind::Q5) }
    }
}
