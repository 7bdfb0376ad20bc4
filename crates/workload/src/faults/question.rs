//! The questions that the clients ask.
//!
//! A question is data, not text: the server gets its SQL and the checker its meaning. A run draws
//! a small repertoire and repeats it, so that whatever the engine remembers is put to the test.

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::data::{Column, Row, START_SECONDS, Table};

/// One `SELECT`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Question {
    /// `FROM`.
    pub table: Table,
    /// `WHERE`: all must hold.
    pub filters: Vec<Filter>,
    /// `GROUP BY`.
    pub keys: Vec<Key>,
    /// What is computed for each group.
    pub measures: Vec<(Statistic, Column)>,
    /// Which groups are returned.
    pub cut: Cut,
}

/// A comparison of a column with a constant.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Filter {
    /// `=`
    Is(Column, i64),
    /// `>=`
    From(Column, i64),
    /// `<`
    Below(Column, i64),
}

/// Something to group by.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Key {
    /// A column as it is.
    Plain(Column),
    /// The time, cut to its hour.
    Hour,
}

/// An aggregate. Fractions are in percent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Statistic {
    /// `count(*)`, which ignores its column.
    Rows,
    /// `count`
    Count,
    /// `sum`
    Sum,
    /// `avg`
    Avg,
    /// `var_samp`
    Variance,
    /// `min`
    Min,
    /// `max`
    Max,
    /// `count(DISTINCT …)`
    Distinct,
    /// `percentile_disc`
    Percentile(u8),
    /// `approx_count_distinct`
    ApproxDistinct,
    /// `approx_quantile`
    ApproxQuantile(u8),
    /// `approx_top_k`
    ApproxTop(u8),
}

/// What happens to the groups.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cut {
    /// All are returned, in any order.
    All,
    /// `HAVING` at least this many rows.
    Having(u64),
    /// So many with the largest first measure, which is a sum; ties go to the smaller key.
    Top(usize),
    /// No grouping at all: so many plain rows, those with the largest keys first.
    PlainRows(usize),
}

impl Filter {
    /// Whether a row passes.
    pub fn holds(self, row: &Row) -> bool {
        match self {
            Self::Is(column, bound) => row[column as usize] == Some(bound),
            Self::From(column, bound) => row[column as usize].is_some_and(|value| value >= bound),
            Self::Below(column, bound) => row[column as usize].is_some_and(|value| value < bound),
        }
    }

    fn sql(self) -> String {
        let (column, operator, bound) = match self {
            Self::Is(column, bound) => (column, "=", bound),
            Self::From(column, bound) => (column, ">=", bound),
            Self::Below(column, bound) => (column, "<", bound),
        };
        let literal = match (column, column.kind().json(Some(bound))) {
            (Column::Kwh, Value::String(digits)) => digits,
            (_, Value::String(text)) => format!("'{}'", text.replace('\'', "''")),
            (_, other) => other.to_string(),
        };
        format!("{} {operator} {literal}", column.name())
    }
}

impl Key {
    /// The column that it is made from.
    pub fn column(self) -> Column {
        match self {
            Self::Plain(column) => column,
            Self::Hour => Column::Ts,
        }
    }

    /// Its value in a row.
    pub fn of(self, row: &Row) -> Option<i64> {
        let value = row[self.column() as usize]?;
        Some(if self == Self::Hour { value - value.rem_euclid(3600) } else { value })
    }

    fn sql(self) -> String {
        match self {
            Self::Plain(column) => column.name(),
            Self::Hour => "date_trunc('hour', ts)".into(),
        }
    }
}

impl Statistic {
    /// Whether it promises the true value, and not merely a bound.
    pub fn is_exact(self) -> bool {
        !matches!(self, Self::ApproxDistinct | Self::ApproxQuantile(_) | Self::ApproxTop(_))
    }

    fn sql(self, column: Column) -> String {
        let (x, fraction) = (column.name(), |percent| f64::from(percent) / 100.0);
        match self {
            Self::Rows => "count(*)".into(),
            Self::Count => format!("count({x})"),
            Self::Sum => format!("sum({x})"),
            Self::Avg => format!("avg({x})"),
            Self::Variance => format!("var_samp({x})"),
            Self::Min => format!("min({x})"),
            Self::Max => format!("max({x})"),
            Self::Distinct => format!("count(DISTINCT {x})"),
            Self::Percentile(percent) => {
                format!("percentile_disc({}) WITHIN GROUP (ORDER BY {x})", fraction(percent))
            }
            Self::ApproxDistinct => format!("approx_count_distinct({x})"),
            Self::ApproxQuantile(percent) => format!("approx_quantile({x}, {})", fraction(percent)),
            Self::ApproxTop(k) => format!("approx_top_k({x}, {k})"),
        }
    }
}

impl Question {
    /// The text that is sent.
    pub fn sql(&self) -> String {
        let keys: Vec<_> = self.keys.iter().map(|key| key.sql()).collect();
        let measures = self.measures.iter().map(|(statistic, column)| statistic.sql(*column));
        let outputs = keys.iter().cloned().chain(measures).enumerate();
        let outputs: Vec<_> = outputs.map(|(at, output)| format!("{output} AS c{at}")).collect();
        let mut sql = format!("SELECT {} FROM {}", outputs.join(", "), self.table.name());
        if !self.filters.is_empty() {
            let filters: Vec<_> = self.filters.iter().map(|filter| filter.sql()).collect();
            sql += &format!(" WHERE {}", filters.join(" AND "));
        }
        if !keys.is_empty() && !self.measures.is_empty() {
            sql += &format!(" GROUP BY {}", keys.join(", "));
        }
        let by_keys =
            |order| (0..keys.len()).map(|at| format!("c{at} {order}")).collect::<Vec<_>>();
        sql + &match self.cut {
            Cut::All => String::new(),
            Cut::Having(rows) => format!(" HAVING count(*) >= {rows}"),
            Cut::Top(limit) => {
                let ties = by_keys("NULLS FIRST").join(", ");
                format!(" ORDER BY c{} DESC NULLS LAST, {ties} LIMIT {limit}", keys.len())
            }
            Cut::PlainRows(limit) => {
                format!(" ORDER BY {} LIMIT {limit}", by_keys("DESC NULLS LAST").join(", "))
            }
        }
    }

    /// The questions of one run: every shape, on both tables, with constants drawn by chance.
    pub fn repertoire(rng: &mut impl Rng) -> Vec<Self> {
        use {Column::*, Filter::*, Key::*, Statistic::*};
        let print = [(Rows, Mark), (Sum, Mark)];
        let exact =
            [&print[..], &[(Sum, Kwh), (Avg, Kwh), (Variance, Kwh), (Sum, Voltage)]].concat();
        let estimates =
            [(ApproxDistinct, Meter), (ApproxQuantile(50), Kwh), (ApproxQuantile(99), Kwh)];
        let stats = [&exact[..], &estimates].concat();
        let extremes = [(Count, Tariff), (Min, Tariff), (Max, Ts), (Min, Kwh), (Variance, Voltage)];
        let holistic = [(Distinct, Meter), (Percentile(25), Kwh), (Percentile(75), Voltage)];
        let mut questions = Vec::new();
        for table in Table::ALL {
            let mut ask = |filters: &[Filter], keys: &[Key], measures: &[_], cut| {
                let (filters, keys, measures) = (filters.into(), keys.into(), measures.into());
                questions.push(Self { table, filters, keys, measures, cut });
            };
            let hour = START_SECONDS + 3600 * rng.random_range(-1..2);
            let hours = [From(Ts, hour), Below(Ts, hour + 3 * 3600)];
            let ragged = [From(Ts, hour + rng.random_range(1..3600)), Below(Ts, hour + 9000)];
            let ad_hoc =
                [Is(Tariff, rng.random_range(0..7)), From(Kwh, rng.random_range(-50..900))];
            // These tell exactly which batches were counted.
            ask(&[], &[], &print, Cut::All);
            ask(&[], &[Plain(Source)], &print, Cut::All);
            ask(&[Is(Source, rng.random_range(0..4))], &[Plain(Serial)], &print, Cut::All);
            // These fit the rollup, the last one only nearly.
            ask(&[], &[Plain(District), Hour], &exact, Cut::All);
            ask(&[Is(District, rng.random_range(0..5))], &[Hour], &stats, Cut::All);
            ask(&hours, &[Plain(District)], &stats, Cut::All);
            ask(&[], &[], &stats, Cut::All);
            ask(&ragged, &[Plain(District)], &stats, Cut::All);
            // These need the rows.
            ask(&ad_hoc, &[Plain(District)], &stats, Cut::All);
            ask(&[], &[Plain(Tariff), Plain(Audited)], &extremes, Cut::All);
            ask(&hours, &[Plain(District)], &holistic, Cut::All);
            ask(&[], &[], &[(Rows, Mark), (Distinct, Meter), (ApproxTop(3), Meter)], Cut::All);
            ask(&[], &[Plain(Meter)], &[(Sum, Kwh), (Rows, Mark)], Cut::Top(10));
            ask(&[Below(Meter, 820)], &[Plain(Meter)], &print, Cut::All);
            ask(&hours, &[Plain(Meter), Hour], &print, Cut::Having(rng.random_range(3..9)));
            ask(&[], &[Plain(Serial), Plain(Mark), Plain(Tariff)], &[], Cut::PlainRows(8));
        }
        questions
    }
}
