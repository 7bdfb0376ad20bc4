//! The queries asked of the web log. Both the SQL and the true answer follow from one description.

use anyhow::{Result, ensure};
use chrono::{DateTime, SecondsFormat};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde_json::{Value, json};

use super::rows::{Request, WebLog};
use crate::bench::check::rounded_once;

/// Every latency is a whole multiple of one over this, so their sum in this unit is exact.
const LATENCY_UNITS: u128 = 1 << 60;

/// Counts, sums and means by one or two keys.
pub const QUERIES: [Query; 8] = {
    use Key::*;
    use Measure::*;
    [
        Query::new("count by status", &[Status], &[Count]),
        Query::new("count and sum by service", &[Service], &[Count, TotalSize]),
        Query::new("mean of integers by host", &[Host], &[MeanSize]),
        Query::new("mean of doubles by endpoint", &[Endpoint], &[MeanLatency]),
        Query::new("count and sum by service and status", &[Service, Status], &[Count, TotalSize]),
        Query::new("mean of doubles by host and status", &[Host, Status], &[MeanLatency]),
        Query::new("count and sum by minute and service", &[Minute, Service], &[Count, TotalSize]),
        Query {
            least_status: Some(500),
            ..Query::new("errors by endpoint", &[Endpoint], &[Count])
        },
    ]
};

/// One query over the whole log.
pub struct Query {
    pub name: &'static str,
    keys: &'static [Key],
    measures: &'static [Measure],
    least_status: Option<u16>,
}

#[derive(Clone, Copy)]
enum Key {
    Minute,
    Service,
    Host,
    Endpoint,
    Status,
}

#[derive(Clone, Copy)]
enum Measure {
    Count,
    TotalSize,
    MeanSize,
    MeanLatency,
}

/// The rows of one group.
#[derive(Clone, Copy, Default)]
struct Sums {
    count: u64,
    size: u64,
    latencies: u64,
    latency_units: u128,
}

type Groups = FxHashMap<[u32; 2], Sums>;

impl Query {
    const fn new(name: &'static str, keys: &'static [Key], measures: &'static [Measure]) -> Self {
        Self { name, keys, measures, least_status: None }
    }

    pub fn sql(&self, table: &str) -> String {
        let keys = self.keys.iter().map(|key| key.sql());
        let columns: Vec<_> = keys.chain(self.measures.iter().map(|it| it.sql())).collect();
        let columns = columns.join(", ");
        let filter = self.least_status.map(|least| format!(" WHERE status >= {least}"));
        let filter = filter.unwrap_or_default();
        let groups = if self.keys.len() == 1 { "1" } else { "1, 2" };
        format!("SELECT {columns} FROM {table}{filter} GROUP BY {groups} ORDER BY {groups}")
    }

    /// The rows of the true answer, as JSON has them.
    pub fn recompute(&self, log: &WebLog) -> Vec<Vec<Value>> {
        let add_batch = |mut groups: Groups, batch| {
            for row in log.requests(batch) {
                if self.least_status.is_none_or(|least| row.status >= least) {
                    let key = [0, 1].map(|nth| self.keys.get(nth).map_or(0, |key| key.of(&row)));
                    groups.entry(key).or_default().merge(Sums::of(&row));
                }
            }
            groups
        };
        let merge = |mut groups: Groups, more: Groups| {
            more.into_iter().for_each(|(key, sums)| groups.entry(key).or_default().merge(sums));
            groups
        };
        let parts = (0..log.batches).into_par_iter().fold(Groups::default, add_batch);
        let mut groups = Vec::from_iter(parts.reduce(Groups::default, merge));
        groups.sort_unstable_by_key(|&(key, _)| key);

        let row = |(numbers, sums): ([u32; 2], Sums)| {
            let keys = self.keys.iter().zip(numbers).map(|(key, number)| key.json(number, log));
            keys.chain(self.measures.iter().map(|measure| measure.json(sums))).collect()
        };
        groups.into_iter().map(row).collect()
    }
}

/// Fails unless the rows of an answer are the true ones, to the last bit.
pub fn compare(answer: &[Vec<Value>], truth: &[Vec<Value>]) -> Result<()> {
    // JSON may write a whole double without its point.
    let is_same = |(value, truth): (&Value, &Value)| {
        value == truth || (truth.is_f64() && value.as_f64() == truth.as_f64())
    };
    ensure!(answer.len() == truth.len(), "it has {} groups of {}", answer.len(), truth.len());
    for (row, true_row) in answer.iter().zip(truth) {
        let is_right = row.len() == true_row.len() && row.iter().zip(true_row).all(is_same);
        ensure!(is_right, "{} should be {}", json!(row), json!(true_row));
    }
    Ok(())
}

impl Key {
    fn sql(self) -> &'static str {
        match self {
            Self::Minute => "date_trunc('minute', ts)",
            Self::Service => "service",
            Self::Host => "host",
            Self::Endpoint => "endpoint",
            Self::Status => "status",
        }
    }

    /// A number that sorts as the key's value does.
    fn of(self, row: &Request) -> u32 {
        match self {
            Self::Minute => (row.time_ms / 60_000) as u32,
            Self::Service => row.service.into(),
            Self::Host => row.host.into(),
            Self::Endpoint => row.endpoint.into(),
            Self::Status => row.status.into(),
        }
    }

    fn json(self, number: u32, log: &WebLog) -> Value {
        match self {
            Self::Minute => {
                let time = DateTime::from_timestamp(i64::from(number) * 60, 0);
                json!(time.map(|time| time.to_rfc3339_opts(SecondsFormat::Secs, true)))
            }
            Self::Service => json!(log.services[number as usize]),
            Self::Host => json!(log.hosts[number as usize]),
            Self::Endpoint => json!(log.endpoints[number as usize]),
            Self::Status => json!(number),
        }
    }
}

impl Measure {
    fn sql(self) -> &'static str {
        match self {
            Self::Count => "count(*)",
            Self::TotalSize => "sum(size)",
            Self::MeanSize => "avg(size)",
            Self::MeanLatency => "avg(latency_ms)",
        }
    }

    fn json(self, sums: Sums) -> Value {
        match self {
            Self::Count => json!(sums.count),
            Self::TotalSize => json!(sums.size),
            Self::MeanSize => json!(rounded_once(sums.size.into(), sums.count.into())),
            Self::MeanLatency => {
                json!(rounded_once(sums.latency_units, u128::from(sums.latencies) * LATENCY_UNITS))
            }
        }
    }
}

impl Sums {
    fn of(row: &Request) -> Self {
        Self {
            count: 1,
            size: row.size as u64,
            latencies: row.latency_ms.is_some().into(),
            latency_units: (row.latency_ms.unwrap_or(0.0) * LATENCY_UNITS as f64) as u128,
        }
    }

    fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.size += other.size;
        self.latencies += other.latencies;
        self.latency_units += other.latency_units;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_group_and_a_mean_that_is_one_bit_off_are_caught() {
        let truth = QUERIES[3].recompute(&WebLog::new(1, 0, 4_000));
        compare(&truth, &truth).unwrap();
        assert!(compare(&truth[1..], &truth).is_err());

        let mut answer = truth.clone();
        answer[0][1] = json!(truth[0][1].as_f64().unwrap().next_up());
        assert!(compare(&answer, &truth).is_err());
    }
}
